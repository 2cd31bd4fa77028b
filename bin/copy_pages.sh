#!/usr/bin/env bash
# Copies the manual, the journal and what they cite into a folder, for the archive: bin/copy_pages.sh FOLDER
# The archive has no sources, so a link to one becomes its text.
set -euo pipefail

into=$(cd "$1" && pwd)
cd "$(dirname "${BASH_SOURCE[0]}")/.."
cp -R README.md CHANGELOG.md LICENSE deploy docs journal results "$into"

cd "$into"
grep -roE --include='*.md' '\]\([^)#: ]+[)#]' . | sort -u | while IFS=: read -r page link; do
  target=${link:2:${#link}-3}
  [ ! -e "${page%/*}/$target" ] || continue
  sed -E "s|\[([^]]*)\]\(${target//./\\.}(#[^)]*)?\)|\1|g" "$page" > "$page.new"
  mv "$page.new" "$page"
done

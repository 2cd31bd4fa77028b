#!/usr/bin/env bash
# Times the reference set-up from the first join after a load, through a minute of health, and around the assembler's death.
# The nodes come from CHECKOUT and the generator from this checkout, so that any commit can be timed by the same client.
#
# Usage: cold-and-kill.sh CHECKOUT NODE_CORES CLIENT_CORES SEED
set -euo pipefail

CUTLINE_TOOL_OPTS=-Dcutline.home=$(cd "$1" && pwd) "$(dirname "$0")/../../bin/cutline" bench \
  --node-cores "$2" --generator-cores "$3" --seed "$4" --warmup 0 --duration 90 --check-seconds 3 \
  --fault kill --fault-assembler --fault-at 61 --fault-seconds 10 |
  awk '/^second/ { timeline = 1 } /^$/ { timeline = 0 } timeline { print $1, $3, $4, $6, $8, $9 }
       /^(fault|return|failed|RESULT|VOID)/ { $1 = $1; print substr($0, 1, 330) }'

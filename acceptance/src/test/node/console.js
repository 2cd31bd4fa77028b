// Uses the console as a person would, for ConsoleTest, which has made the data and acts on the lines "kill" and "restart".
import assert from 'node:assert/strict';
import { readFileSync } from 'node:fs';
import { chromium } from 'playwright-core';

const [executablePath, address, victim] = process.argv.slice(2);
const HOSTILE = '<img src=x onerror="alert(1)">';
const ENDLESS = 'SELECT sum(a.n % (b.n + c.n + d.n + 1)) FROM parts a, parts b, parts c, parts d';

const browser = await chromium.launch({ executablePath, args: ['--disable-gpu'] });
const page = await browser.newPage();
page.setDefaultTimeout(60_000);
const faults = [];
page.on('pageerror', error => faults.push(error.message));
page.on('console', message => /Content.Security.Policy/.test(message.text()) && faults.push(message.text()));
page.on('request', request => request.url().includes(`//${address}/`) || faults.push(request.url()));

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const texts = selector => page.locator(selector).allTextContents();
const untilCount = (selector, count) =>
  page.waitForFunction(wanted => document.querySelectorAll(wanted.selector).length === wanted.count, { selector, count });

async function run(sql, button = '#run') {
  await page.fill('#sql', sql);
  await page.click(button);
}

async function opensWithAStrictPolicy() {
  const response = await page.goto(`http://${address}/`);
  assert.match(response.headers()['content-security-policy'], /^default-src 'none'; script-src 'self';/);
  await see('#cut-age', /cut is [\d.]+ s old/);
  await assert.rejects(page.evaluate(() => (document.body.innerHTML = '<b>')), /TrustedHTML/);
  faults.length = 0;
}

async function completes() {
  await see('#indices', 'parts');
  await page.locator('#sql').pressSequentially('SELECT 1 FROM mak');
  await page.keyboard.press('Tab');
  await page.keyboard.type(' m WHERE m.');
  assert.deepEqual(await texts('#completions li'), ['makerkeyword', 'countrykeyword']);
  await page.keyboard.press('ArrowDown');
  await page.keyboard.press('Tab');
  assert.equal(await page.inputValue('#sql'), 'SELECT 1 FROM makers m WHERE m.country');
  await page.keyboard.type(" = 'DE'");
  await page.keyboard.press('Control+Enter');
  await see('#summary', /^1 row in \d+ ms, at cut/);
}

async function marksErrorsInPlace() {
  for (const button of ['#run', '#explain']) {
    await run("SELECT '😀😀😀😀',\n  makr FROM parts", button);
    await see('#error', 'makr');
    assert.deepEqual(await texts('#backdrop mark'), ['makr']);
  }
}

async function keepsValuesExact() {
  await run(`SELECT 9007199254740993 AS big, 1.50 AS n, NULL AS a, '' AS b, 'x,"1"' AS c`);
  await see('td');
  assert.deepEqual(await texts('td'), ['9007199254740993', '1.50', 'null', '', 'x,"1"']);
  assert.equal(await downloadCsv(), 'big,n,a,b,c\r\n9007199254740993,1.50,,"","x,""1"""\r\n');
  await run('SELECT n FROM parts');
  await see('caption', 'The first 1,000 rows');
  assert.equal((await downloadCsv()).split('\r\n').length, 1 + 2000 + 1);
}

async function downloadCsv() {
  const [download] = await Promise.all([page.waitForEvent('download'), page.click('#csv')]);
  return readFileSync(await download.path(), 'utf8');
}

async function chartsAndNeverReadsDataAsMarkup() {
  await run(`SELECT country AS "<b>", count(*) FROM parts JOIN makers USING (maker) GROUP BY 1 ORDER BY 1`);
  await see('td');
  assert.deepEqual(await texts('td'), [HOSTILE, '1000', 'DE', '1000']);
  await page.click('#as-chart');
  assert.deepEqual(await texts('#result svg title'), [`${HOSTILE}: 1000`, 'DE: 1000']);
  assert.equal(await page.locator('main img, #result b').count(), 0);
  await run("SELECT timestamp '2024-01-01' + n * interval '1 day', n FROM parts WHERE n < 7");
  await untilCount('#result circle', 7);
}

async function drawsThePlan() {
  await run("SELECT count(*) FROM parts p JOIN makers m USING (maker) WHERE m.country = 'DE'", '#explain');
  await see('.plan');
  assert.deepEqual((await texts('.box h3')).map(title => /^Scan [a-z]+|^On the coordinator|^Answer/.exec(title)[0]),
    ['Scan makers', 'Scan parts', 'On the coordinator', 'Answer']);
  const edges = await texts('.edge');
  assert.match(edges[0], /^1 row in [\d.]+ ms.*parts\.maker: 1 key in 1 exact batch$/);
  assert.match(edges[1], /^\d+ rows? in [\d.]+ ms[\d,]+ documents visited/);
}

async function cancels() {
  await run(ENDLESS);
  await page.locator('#queries li', { hasText: ENDLESS }).getByRole('button').click();
  await see('#error', '57014');
  await untilCount('#queries li', 0);
  await run(ENDLESS);
  await see('#queries li', ENDLESS);
  await page.click('#stop');
  await untilCount('#queries li', 0);
}

async function showsAFailover() {
  const card = `.node[data-name="${victim}"]`;
  const leaders = '#map :is(.leader, .promoted)';
  await untilCount(leaders, 552);
  await see(`${card} :is(.leader, .promoted)`);
  console.log('kill');
  await untilCount(`${card}.down .unassigned`, 552);
  await untilCount(leaders, 552);
  await see('#events', `${victim} is down`);
  await see('#events', /took the lead of \d+ shards/);
  await see('#map .promoted');
  console.log('restart');
  await see(`${card}.up`);
  await untilCount('#map :is(.unassigned, .initializing)', 0);
}

try {
  for (const step of [opensWithAStrictPolicy, completes, marksErrorsInPlace, keepsValuesExact, chartsAndNeverReadsDataAsMarkup,
    drawsThePlan, cancels, showsAFailover]) {
    console.log(step.name);
    await step();
    assert.deepEqual(faults, []);
  }
} catch (failure) {
  console.log(faults, (await page.innerText('body')).slice(0, 2000));
  throw failure;
} finally {
  await browser.close();
}

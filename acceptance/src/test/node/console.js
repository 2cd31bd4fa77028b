// Uses the console as a person would, for ConsoleTest, which has made the data and acts on the lines "kill" and "restart".
import assert from 'node:assert/strict';
import { EventEmitter, once } from 'node:events';
import { readFileSync } from 'node:fs';
import { chromium } from 'playwright-core';

const [executablePath, address, victim] = process.argv.slice(2);
const HOSTILE = '<img src=x onerror="alert(1)">';
const ENDLESS = 'SELECT sum(a.n % (b.n + c.n + d.n + 1)) FROM parts a, parts b, parts c, parts d';

const MONTH_END = '#cuts button:text-is("month_end")';
const LAPTOP = { width: 1280, height: 720 };

const browser = await chromium.launch({ executablePath, args: ['--disable-gpu'] });
const page = await browser.newPage({ viewport: LAPTOP });
page.setDefaultTimeout(60_000);
const faults = [];
page.on('pageerror', error => faults.push(error.message));
page.on('console', message => /Content.Security.Policy/.test(message.text()) && faults.push(message.text()));
page.on('request', request => request.url().includes(`//${address}/`) || faults.push(request.url()));

const see = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
const texts = selector => page.locator(selector).allTextContents();
const untilCount = (selector, count) =>
  page.waitForFunction(wanted => document.querySelectorAll(wanted.selector).length === wanted.count, { selector, count });

async function type(sql) {
  await page.click('.CodeMirror');
  await page.keyboard.press('ControlOrMeta+A');
  await page.keyboard.insertText(sql);
  await page.waitForFunction(wanted => document.querySelector('.CodeMirror').CodeMirror.getValue() === wanted, sql);
  await page.keyboard.press('Escape');
}

async function run(sql, button = '#run') {
  await type(sql);
  await page.click(button);
}

/** Holds back the requests that pass a test. `arrived` says when one has come, and `release` lets them go to the node. */
async function holdBack(pattern, test) {
  const events = new EventEmitter();
  const [arrived, released] = [once(events, 'arrived'), once(events, 'released')];
  await page.route(pattern, async route => {
    if (test(route.request())) {
      events.emit('arrived');
      await released;
    }
    await route.continue();
  });
  return { arrived, release: () => events.emit('released') };
}

const editorText = () => page.evaluate(() => document.querySelector('.CodeMirror').CodeMirror.getValue());

async function isOnScreen(selector) {
  const { y, height } = await page.locator(selector).last().boundingBox();
  assert.ok(y >= 0 && y + height <= LAPTOP.height, `${selector} is off the screen`);
}

async function opensWithAStrictPolicy() {
  const response = await page.goto(`http://${address}/`);
  assert.match(response.headers()['content-security-policy'], /^default-src 'none'; script-src 'self';/);
  await see('#cut-age', /cut is [\d.]+ s old/);
  await assert.rejects(page.evaluate(() => (document.body.innerHTML = '<b>')), /TrustedHTML/);
  faults.length = 0;
}

async function opensWithTheSchemaAndAnExample() {
  await see('#indices button', 'country');
  await see('.node');
  await isOnScreen('#indices button');
  await isOnScreen('.node');
  await see('.CodeMirror', 'FROM parts');
  // If its sample of the join is slow, the console offers a count by maker instead.
  const isByMaker = (await page.innerText('.CodeMirror')).includes('GROUP');
  await page.click('#run');
  await see('td', isByMaker ? '1000' : '2000');
  await page.fill('#find', 'countr');
  assert.deepEqual(await texts('#indices :is(summary, span)'), ['makers', 'country']);
  await page.fill('#find', '');
}

async function pinsACut() {
  const COUNT = 'SELECT count(*) + 100 FROM makers';
  const extra = `http://${address}/makers/_doc/extra?refresh=wait_for`;
  await run(COUNT);
  await see('td', '102');
  await page.click('#pin');
  await see('#pin', /Unpin cut \d+$/);
  await page.request.put(extra, { data: { maker: 'm2' } });
  await run(`${COUNT} AS pinned`);
  await see('td', '102');
  await page.click('#pin');
  await run(COUNT);
  await see('td', '103');
  await page.request.delete(extra);
}

async function namesACut() {
  const COUNT = 'SELECT count(*) + 200 FROM makers';
  const extra = `http://${address}/makers/_doc/extra?refresh=wait_for`;
  await run(COUNT);
  await see('td', '202');
  await page.click('#name');
  await page.request.put(extra, { data: { maker: 'm2' } });
  await page.fill('#naming-name', 'month_end');
  await page.click('#naming-save');
  await see('#cuts li', 'month_end');
  await page.click('#pin');
  await run(COUNT);
  await see('td', '203');
  await page.click(MONTH_END);
  await page.click('#run');
  await see('#summary', 'at cut month_end');
  await see('td', '202');
  await page.click('#pin');
  await page.request.delete(extra);
}

async function pinningRunsNothing() {
  await run('CREATE VIEW kept AS SELECT maker FROM makers');
  await see('#summary', /^0 rows/);
  await run('SELECT count(*) + 300 FROM kept');
  await see('td', /^30\d$/);
  await type('DROP VIEW kept');
  await page.click(MONTH_END);
  assert.deepEqual(await texts('#summary, td'), ['Run a query to read cut month_end.']);
  await page.click('#pin');
  await run('SELECT count(*) + 400 FROM kept');
  await see('td', /^40\d$/);
  await run('DROP VIEW kept');
  await see('#summary', /^0 rows/);
}

async function showsNoAnswerOfAnotherCutThanThePinnedOne() {
  const slow = await holdBack('**/_sql', request => request.postData().includes('500'));
  await run('SELECT count(*) + 500 FROM makers');
  await slow.arrived;
  await page.click(MONTH_END);
  slow.release();
  await page.locator('#stop:disabled').waitFor();
  assert.deepEqual(await texts('#summary, td'), ['Run a query to read cut month_end.']);
  await page.click('#pin');
  await page.unrouteAll({ behavior: 'wait' });
}

async function keepsAndShowsSettings() {
  const NOON = "SELECT timestamptz '2024-06-01 12:00Z'";
  await run("SET TIME ZONE 'Mars/Olympus'");
  await see('#error', 'Mars/Olympus');
  await run("SET TIME ZONE 'Asia/Tokyo'");
  await see('#settings', 'time_zone = Asia/Tokyo');
  await run(NOON);
  await see('td', '2024-06-01T21:00:00+09:00');
  await page.click('#settings button');
  await untilCount('td, #settings button', 0);
  await run(NOON);
  await see('td', '2024-06-01T12:00:00Z');
  await run("SET cutline.cut = 'year_end'");
  await see('#error', 'year_end');
  await run("SET cutline.cut = 'month_end'");
  await see('#pin', 'Unpin cut month_end');
  await run('SELECT count(*) FROM makers');
  await see('#summary', 'at cut month_end');
  await run('RESET cutline.cut');
  await page.locator('#pin').waitFor({ state: 'hidden' });
  await run('BEGIN');
  await see('#error', '0A000');
}

async function namingIsNotCalledOffOnceItIsSent() {
  await run('SELECT count(*) + 600 FROM makers');
  await see('td', /^60\d$/);
  const saving = await holdBack('**/_cuts/late', () => true);
  await page.click('#name');
  await page.fill('#naming-name', 'late');
  await page.click('#naming-save');
  await saving.arrived;
  assert.ok(await page.isDisabled('#naming-cancel'));
  await page.keyboard.press('Escape');
  await page.keyboard.press('Escape');
  await see('#naming[open]');
  saving.release();
  await see('#pin', 'Unpin cut late');
  await see('td', /^60\d$/);
  await page.click('#pin');
  await page.unrouteAll({ behavior: 'wait' });
  await page.request.delete(`http://${address}/_cuts/late`);
  await page.request.delete(`http://${address}/_cuts/month_end`);
}

async function readsANamedCutThatWasMadeAgainAndUnpinsOneThatItDeletes() {
  const path = `http://${address}/_cuts/again`;
  await page.request.put(path, { data: { indices: ['makers'] } });
  await run("SET cutline.cut = 'again'");
  await see('#pin', 'Unpin cut again');
  await page.request.delete(path);
  await page.request.put(path, { data: { indices: ['makers'] } });
  await run('SELECT count(*) + 700 FROM makers');
  await see('td', /^70\d$/);
  await page.reload();
  await page.click('#cuts button:text-is("again")');
  await see('#pin', 'Unpin cut again');
  page.once('dialog', dialog => dialog.accept());
  await page.click('[aria-label="Delete again"]');
  await page.locator('#pin').waitFor({ state: 'hidden' });
}

/** It comes last, since the page's clock is then the test's. */
async function offersNoCutThatHasGone() {
  await page.clock.install();
  await page.reload();
  await run('SELECT count(*) + 800 FROM makers');
  await see('#pin', /^Pin cut \d+/);
  await page.clock.fastForward(30_000);
  await page.locator('#pin').waitFor({ state: 'hidden' });
  assert.ok(await page.isHidden('#name'));
}

async function keepsAHistory() {
  await run('SELECT 41');
  await run('SELECT 42');
  await page.reload();
  await page.locator('#history button', { hasText: 'SELECT 41' }).click();
  assert.equal(await editorText(), 'SELECT 41');
  assert.equal((await texts('#history button'))[0], 'SELECT 42');
  await page.click('#forget');
  await untilCount('#history button', 0);
}

async function keepsNoPasswordAndNothingForTheNextUser() {
  await run("CREATE USER ana PASSWORD 'correct horse'");
  await run('SELECT 43');
  await see('#history button', 'SELECT 43');
  assert.deepEqual(await texts('#history button'), ['SELECT 43']);
  await page.route('**/_console/status', route => route.fulfill({ json: { node: 'next', user: 'ana', cut_age_ms: 1 } }));
  await page.reload();
  await see('#node-name', 'next');
  assert.deepEqual(await texts('#history button'), []);
  assert.doesNotMatch(await page.evaluate(() => localStorage.getItem('history')), /SELECT/);
  await page.unroute('**/_console/status');
}

async function completes() {
  await see('#indices', 'parts');
  await page.click('.CodeMirror');
  await page.keyboard.press('ControlOrMeta+A');
  await page.keyboard.type('SELECT 1 FROM mak');
  await see('.CodeMirror-hint', 'makers');
  await page.keyboard.press('Tab');
  await page.keyboard.type(' m WHERE m.');
  await untilCount('.CodeMirror-hint', 2);
  assert.deepEqual(await texts('.CodeMirror-hint'), ['makertext', 'countrytext']);
  await page.keyboard.press('ArrowDown');
  await page.keyboard.press('Tab');
  assert.equal(await editorText(), 'SELECT 1 FROM makers m WHERE m.country');
  await page.keyboard.type(" = 'DE'");
  await page.keyboard.press('Control+Enter');
  await see('#summary', /^1 row in \d+ ms, at cut/);
}

async function marksErrorsInPlace() {
  for (const button of ['#run', '#explain']) {
    await run("SELECT '😀😀😀😀',\n  makr FROM parts", button);
    await see('#error', 'makr');
    assert.deepEqual(await texts('.at-fault'), ['makr']);
  }
}

async function keepsValuesExact() {
  await run(`SELECT 9007199254740993 AS big, 1.50 AS n, NULL AS a, '' AS b, 'x,"1"' AS c`);
  await see('td');
  assert.deepEqual(await texts('td'), ['9007199254740993', '1.50', 'null', '', 'x,"1"']);
  assert.equal(await downloadCsv(), 'big,n,a,b,c\r\n9007199254740993,1.50,,"","x,""1"""\r\n');
  await run(`SELECT ARRAY['a]', NULL] AS a, json_build_object('k', 1.50) AS j, 32212167.3::float8 AS sum`);
  await see('td', 'a]');
  assert.deepEqual(await texts('td'), ['["a]",null]', '{"k" : 1.50}', '32212167.3']);
  assert.equal(await downloadCsv(), 'a,j,sum\r\n"[""a]"",null]","{""k"" : 1.50}",32212167.3\r\n');
  await run(`SELECT '=1+1' AS "@a", -2 AS n, '-2+A1' AS t`);
  await see('td', '=1+1');
  assert.equal(await downloadCsv(), "'@a,n,t\r\n'=1+1,-2,'-2+A1\r\n");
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
  await page.locator('.u-over').hover({ position: { x: 50, y: 50 } });
  await see('.u-value', HOSTILE);
  assert.deepEqual(await texts('.u-value'), [HOSTILE, '1,000']);
  assert.equal(await page.locator('main img, #result b').count(), 0);
  await run(`SELECT timestamp '2024-01-01' + n / 2 * interval '1 day' AS day, country, n
             FROM parts JOIN makers USING (maker) WHERE n < 14`);
  await untilCount('.u-label', 3);
  assert.deepEqual(await texts('.u-label'), ['day', HOSTILE, 'DE']);
  const { width } = await page.locator('.u-over').boundingBox();
  await page.locator('.u-over').hover({ position: { x: width / 2, y: 50 } });
  await see('.u-value', '2024-01-04');
  assert.deepEqual((await texts('.u-value')).slice(1), ['7', '6']);
  assert.equal(await page.locator('main img').count(), 0);
}

async function chartsInTheZoneOfTheTable() {
  await run("SET TIME ZONE 'Asia/Tokyo'");
  await see('#settings', 'Asia/Tokyo');
  await run("SELECT timestamptz '2026-01-01' + i * interval '1 month' AS month, i + 40 AS n FROM generate_series(0, 2) AS i");
  await see('figcaption', 'by month');
  const { width } = await page.locator('.u-over').boundingBox();
  await page.locator('.u-over').hover({ position: { x: width / 2, y: 50 } });
  await see('.u-value', '41');
  assert.match((await texts('.u-value'))[0], /^2026-02-01 12:00am/);
  await page.click('#settings button');
  await untilCount('#settings button', 0);
}

async function offersANameForEveryIndexThatWasReadAtTheCut() {
  await run('SELECT count(*) + 50000 FROM parts');
  await see('td', '52000');
  await page.click('#pin');
  await run('SELECT count(*) + 60000 FROM parts JOIN makers USING (maker)');
  await see('td', '62000');
  await page.click('#name');
  assert.deepEqual((await page.inputValue('#naming-indices')).split(', ').sort(), ['makers', 'parts']);
  await page.click('#naming-cancel');
  await page.click('#pin');
}

async function chartsEveryRowOrSaysWhichItDoesNot() {
  await run(`SELECT * FROM (VALUES (date '2024-01-01', 1), (NULL, 20), (date '2024-02-01', NULL), (date '2024-03-01', 4)) AS t(month, n)`);
  await see('figcaption', 'by month');
  assert.deepEqual(await texts('.omitted'), ['Not drawn: row 2, with no month to draw; row 3, with no n to draw.']);
  await run('SELECT 2024 + i / 12 AS year, i % 12 + 1 AS month, i + 100 AS n FROM generate_series(0, 23) AS i ORDER BY i');
  await see('figcaption', 'by year');
  assert.deepEqual(await texts('.omitted'), ['']);
  const { width } = await page.locator('.u-over').boundingBox();
  await page.locator('.u-over').hover({ position: { x: width * 23.5 / 24, y: 50 } });
  await see('.u-value', '2025, 12');
  assert.deepEqual(await texts('.u-value'), ['2025, 12', '123']);
  await run("SELECT * FROM (VALUES ('a', 1), ('b', 2), ('a', 3)) AS t(label, n)");
  await see('figcaption', 'by label');
  assert.deepEqual(await texts('.omitted'), ['Not drawn: rows 1, 3, sharing a point (add a GROUP BY).']);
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

async function takesNoFailureForAnEmptyList() {
  await page.route('**/_cat/shards?*', route => route.fulfill({ status: 503, json: { error: { reason: 'no leader' } } }));
  await see('#totals', '3 nodes. The shards cannot be listed: no leader');
  await page.unroute('**/_cat/shards?*');
}

/** The listing is made up, since a real copy does not stand still. */
async function showsReshapes() {
  const usual = { serving: 'old', documents: '2000', copied: '500', misfits: '0', problem: null };
  let reshapes = [{ ...usual, index: 'parts', stage: 'copying' }, { ...usual, index: 'makers', stage: 'stopped', problem: HOSTILE }];
  await page.route('**/_cat/reshapes?*', route => route.fulfill({ json: reshapes }));
  await page.reload();
  await see('#reshapes li', '500 of 2,000 documents');
  assert.equal(await page.locator('#reshapes progress').evaluate(bar => bar.position), 0.25);
  assert.deepEqual(await texts('#reshapes b'), [HOSTILE]);
  reshapes = [];
  await page.locator('#reshaping').waitFor({ state: 'hidden' });
}

async function takesNoSwitchForAFailover() {
  const names = (await (await page.request.get(`http://${address}/_cat/nodes?format=json`)).json()).map(node => node.name);
  const led = (index, nodes) => nodes.map((node, shard) => ({ index, shard, prirep: 'p', state: 'STARTED', docs: 1, node: names[node] }));
  let copies = [...led('parts', [0, 1]), ...led('_reshape:parts', [1, 2, 0])];
  await page.route('**/_cat/shards?*', route => route.fulfill({ json: copies }));
  await page.reload();
  await see('#totals', '5 shards');
  copies = [...led('_reshape:parts', [0, 1]), ...led('parts', [1, 2, 0]), ...led('makers', [0])];
  await see('#totals', '6 shards');
  assert.deepEqual(await page.locator('#events li', { hasText: 'took the lead' }).allTextContents(), []);
  copies = led('parts', [1, 2, 2]);
  await see('#events', `${names[2]} took the lead of 1 shard`);
  await page.unroute('**/_cat/shards?*');
}

/** The two listings are made up, since no test can start so many nodes. */
async function fitsAThousandNodes() {
  const nodes = Array.from({ length: 1000 }, (_, i) => ({ name: `node${i}`, state: i === 617 ? 'down' : 'up' }));
  const copies = Array.from({ length: 3 * 480 }, (_, i) =>
    ({ index: 'parts', shard: Math.floor(i / 3), prirep: i % 3 ? 'r' : 'p', state: 'STARTED', docs: 1, node: `node${(7 * i) % 600}` }));
  await page.route('**/_cat/nodes?*', route => route.fulfill({ json: nodes }));
  await page.route('**/_cat/shards?*', route => route.fulfill({ json: copies }));
  await page.reload();
  await see('#totals', '1,000 nodes, 480 shards. Down: node617.');
  await page.click('.tiles [data-name=node7]');
  await see('.node', 'node7');
  await see('#indices button');
  for (const selector of ['.tiles i', '.node', '#indices button', '#run']) await isOnScreen(selector);
}

try {
  for (const step of [opensWithAStrictPolicy, opensWithTheSchemaAndAnExample, keepsAHistory, keepsNoPasswordAndNothingForTheNextUser,
    completes, marksErrorsInPlace, keepsValuesExact, pinsACut, namesACut,
    offersANameForEveryIndexThatWasReadAtTheCut, pinningRunsNothing, showsNoAnswerOfAnotherCutThanThePinnedOne,
    keepsAndShowsSettings, namingIsNotCalledOffOnceItIsSent, readsANamedCutThatWasMadeAgainAndUnpinsOneThatItDeletes,
    chartsAndNeverReadsDataAsMarkup, chartsInTheZoneOfTheTable,
    chartsEveryRowOrSaysWhichItDoesNot,
    drawsThePlan, cancels, showsAFailover, takesNoFailureForAnEmptyList, showsReshapes, takesNoSwitchForAFailover,
    fitsAThousandNodes, offersNoCutThatHasGone]) {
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

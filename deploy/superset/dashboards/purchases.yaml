dashboard_title: Purchases, live
slug: purchases
published: true
metadata: {refresh_frequency: 10, color_scheme: supersetColors}
position:
  DASHBOARD_VERSION_KEY: v2
  ROOT_ID: {id: ROOT_ID, type: ROOT, children: [GRID_ID]}
  GRID_ID: {id: GRID_ID, type: GRID, children: [ROW-1, ROW-2]}
  ROW-1: {id: ROW-1, type: ROW, children: [CHART-1, CHART-2, CHART-3], meta: {background: BACKGROUND_TRANSPARENT}}
  ROW-2: {id: ROW-2, type: ROW, children: [CHART-4, CHART-5], meta: {background: BACKGROUND_TRANSPARENT}}
  CHART-1:
    {id: CHART-1, type: CHART, children: [], meta: {chartId: 1, width: 3, height: 30, uuid: beff7c60-97f7-4ce7-84f7-b307e1d158f5}}
  CHART-2:
    {id: CHART-2, type: CHART, children: [], meta: {chartId: 2, width: 3, height: 30, uuid: f7cc3d76-8b53-4aa6-8ab6-f707e6a3b6f2}}
  CHART-3:
    {id: CHART-3, type: CHART, children: [], meta: {chartId: 3, width: 6, height: 30, uuid: 39a91514-b95e-4527-88a6-a3276fd2f7db}}
  CHART-4:
    {id: CHART-4, type: CHART, children: [], meta: {chartId: 4, width: 7, height: 40, uuid: f5ec785c-9982-48e9-9ac2-36fa9a980322}}
  CHART-5:
    {id: CHART-5, type: CHART, children: [], meta: {chartId: 5, width: 5, height: 40, uuid: 0c9a6421-36e1-4bcc-9cef-a799a4dc0644}}
uuid: dc0e8899-7d57-4541-a357-275e3570c101
version: 1.0.0

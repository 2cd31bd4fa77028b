slice_name: Spend
viz_type: big_number_total
params:
  viz_type: big_number_total
  metric: spend
  y_axis_format: ",.0f"
dataset_uuid: d572df86-69c1-48f8-9e66-ab3fb3b04530
uuid: f7cc3d76-8b53-4aa6-8ab6-f707e6a3b6f2
version: 1.0.0

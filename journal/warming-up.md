# Warming up

The drill of [the earlier entry](cold-start.md) mirrored the benchmark, and is deleted. A node now warms up on what its cluster really runs.

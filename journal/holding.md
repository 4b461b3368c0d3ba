# Holding the graph, or computing it again

**The problem.** Between its forward and backward passes a server waits for the hospital's head: a round
trip at least. Meanwhile it holds in memory what autograd kept. It could keep the activations alone, and
run forward a second time when the gradient comes. The bits are the same either way.

**The decision.** It holds the graph. Recomputing cost about a quarter more processor time, and would not
have let a server grant a step less memory.

Both were built: recomputing is 3d20acd, and holding b698d15. Three runs each, on a busy machine:

```sh
python -m benchmarks.holding examples/alliance.toml    # or examples/densenet.toml
```

| | CPU ms for a pass | held while waiting, beside the input |
|---|---|---|
| stand-in, holding | 45, 45, 48 | 4 MiB |
| stand-in, recomputing | 43, 57, 64 | 0 |
| DenseNet-121, holding | 3,794, 4,271, 4,644 | 1,206 MiB |
| DenseNet-121, recomputing | 4,719, 4,781, 5,175 | 0 |

For the stand-in the graph is a quarter of the input that must be kept anyway. For DenseNet the saving
looks large, but it lasts only for the wait, which is some 50 ms of a pass of four seconds. The backward
pass needs the whole graph again, so the room that a pass must be granted stays the same. Recomputing
would pay only with far more passes waiting than computing, which is when a server has processor time to
spare and its hospitals are far away. No job of ours is like that.

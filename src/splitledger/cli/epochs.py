"""What `run` and the Python function that starts it must agree on."""

EPOCH = "epoch: "  # begins a line in which `run --tell-epochs` has an epoch's scores as JSON

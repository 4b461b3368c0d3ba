"""From the function that a job's `[network]` names to three parts that passes can run.

definition.py    what that function is given and returns: the public API
user_code.py     finds the function, and digests its code
approval.py      lets a hospital import only what that digest covers
own_files.py     finds the files beside that code that it reads
lacking_files.py lists those in the job, and names any that it lacks
building.py      calls it, and measures the network that it returns
recording.py     writes down what a whole model's `forward` does
cutting.py       cuts that in three, after two layers
modes.py         gives the three the model's modes, in training and in `eval`
candidates.py    lists where else it could be cut
pretrained.py    starts a whole model from a file of weights
narrowing.py     plans how its cuts are narrowed to `network.cut_kib`
projections.py   the layers that do so
bases.py         fits their first weights, on made-up pictures
views.py         lets it take several views, and clinical variables
one_model.py     moves all that is learned into the trunk
parts.py         makes each of its three modules a pure function of named weights
torch_draws.py   makes dropout and initial weights a pure function of a key
check.py         tries a user's network for what would spoil a run
agreement.py     shows that the parts, as they are run, compute what a fresh model does
check_as_run.py  looks for what no single step would show
check_bfloat16.py compares each kernel of a trunk in bfloat16 with float32's
left_out.py      names what a whole model, or its file of weights, has in vain
check_task.py    tries its task, its augmentation and its schedule likewise
joined.py        makes one module of the three, and loads an exported one
old_sums.py      lets that module add up its GroupNorms as an earlier release did
"""

# Using a model without its run

**The problem.** A paper needs a fixed model's figures at a hospital that took no part. `evaluate` needed a kit and a server, and
`fit` learns from the new hospital's labels. An export did not say how its scans had been read, so a script of one's own could
silently use another window.

**The decision.** `about.json` records the window, the version of the rules for pictures, and the task. `predict`, `evaluate` and
`read_scans` then use the very readers that training used.

| option | why not |
|---|---|
| Put the preprocessing into the exported graph | Most of it is reading DICOM headers, which no graph can do. |
| Import the task's code from a name in the file | The file would choose which code runs. A built-in task is made from its name, and a user's own is refused. |
| Score the studies that can be read, as `predict` does | Unreadable files are seldom a random sample. |
| Check an ONNX export with ONNX Runtime | Its Linux build has telemetry. ONNX's reference implementation is slower, but is only NumPy. |

Pictures are read by the rules that trained the model, but labels always by the newest. The first rules took `N/A` for a healthy study,
and no stored bit depends on an external table.

`describe` must not run a job's code before the hospital has approved it. Only that code knows the task, so the user says if the findings are numbers.

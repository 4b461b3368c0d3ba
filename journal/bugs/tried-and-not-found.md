# Suspicions that were tried, and are no bugs

Each of these came from reading the code. Those that turned out to be real have files of their own.

| What was suspected | What we did, and why it is no bug |
|---|---|
| The simulator's excuse for twins hides a loss. | We narrowed the excuse, and added seeds that harm a twin's mirror and then its disk. They found no loss. |
| The count of replicas asks the servers at different moments, and may so call a job whole too early. | We delayed each server's answer by up to 0.9 s, and ran the 60 seeds from 70,000,000, which lose a host as soon as the job is called whole. None lost anything. A server deletes a replica only once its log needs it no more, and the count reads that far. So only a disk that is lost during the count can make an answer false, and that is a new loss. |
| What a stand-in kept for a full server of a closed job is not copied again. | That is so. On real processes, 28 sums stayed on one machine after the stand-in had lost its disk. But `jobs` listed the full server and `status` counted the job as not whole, so no second loss was allowed. The copies were made within 25 s once there was room. The trial did show that [a full server held up every caller](full-server-held-up-a-closed-job.md). |
| In a paused run with a server down, `drain` waits for two leases. | That is so, and the runbook says it. No server can know that the silent one holds no last replica of an open step. In the simulator the draining server said what it waited for, and left within 15 s after the silent server was started or retired, or the run was resumed. Otherwise it left by itself after the two leases. |
| A job that starts from a hospital's part which pruning has made irreplaceable waits for ever. | On real processes we pruned, destroyed the part and its checkpoint, and started a job from it. The job failed, named the hospital, and made way for the next job. |
| A job that was stopped for another cannot be cancelled, and a closed job can become the open one again. | [Both states have been deleted](old-queue-stops-running-job.md). The scenario `partitions` cancels a job that the other side of the network has begun. |
| A hospital with an old node file cannot `approve` after the servers have changed. | On real processes a hospital approved a job after both servers of its node file had been drained and deleted. It had learnt of the later servers from the queue. |
| A hospital once saved no step for 150 s after `add-server`, `admit`, `drain`, two kills of `run` and a move of the folder. | We repeated that three more times, with about six processes waiting for each core, and training always went on. It took between 13 and 55 s to resume, and once 90 s for the first ten steps of a new run. So the load may explain that stall, whose logs were not kept. |
| Jobs do not survive `prune`, `recover`, later servers, `drain` and lost disks together. | On real processes a first job and a failed later job were each pruned and recovered, and outlived both their servers and five lost disks. The failed job trained on. Each passed `verify`, had exactly the steps that its hospital was told of, and was the start of another job. |
| The unit and the Compose file do not work with `SPLITLEDGER_GIVE_UP_STATUS`. | All six drills of `tests/deploy` passed on 1fcde85, under systemd and under Compose. A node with a mistake in its kit said so once and was not restarted, and every killed node was. |
| Spoiling the header of SQLite's index at each start may disturb a reader, or lose a commit. | We killed a writer 27 times in a minute, while two other processes read and checked its records 8,000 times and held snapshots open. No reader had an error, and no acknowledged commit was missing. |
| The ledger's ports may accept less than the pages say of TLS. | We dialled both ports of a real member. They refuse TLS 1.1, a hospital's certificate and no certificate. With a server's certificate they take TLS 1.2 and 1.3, as the pages say. |
| A damaged revocation list from a server may end a node. | We set each byte of a list to each value, and none raised an error. |
| The slower trunk and the faster bias may cost ordinary jobs their accuracy. | We trained a small network on PneumoniaMNIST in one process, with and without both, on three seeds: at one hospital, and at eight that finish together, small ones first, large ones first, or one late. The mean AUROC changed by between −0.004 and +0.005. The loss on the test X-rays, of which fewer show pneumonia than in training, rose by up to 0.035. |
| The faster bias may spoil the calibration of `fit`. | We fitted 64, 320 and 1,280 X-rays of PneumoniaMNIST to trunks with BatchNorm and with GroupNorm, with and without it, on three seeds. The two smaller sizes were also tried with a prevalence of 20% in place of 74%. With 320 or more, it raised no held-out loss by more than 0.001, and there were 0.79 to 1.09 times as many positives as predicted, against 0.69 to 1.09 without it. With 64 X-rays, the default of five epochs is only ten steps, and that ratio was as low as 0.27 with it and 0.25 without. Much of that is because the bottom's running statistics have not yet settled, as in plain PyTorch. With BatchNorm and 25 epochs it was 0.78 to 0.98, so the page now says to raise `--epochs`. |
| Counting rounds in the budget may refuse the project's own jobs. | We ran the check on the job files in `examples/`, `deploy/`, the README and the pages, and on the large networks of the benchmarks. None was refused. |
| Rebuilds from many versions at once may outgrow the budget. | 40 hospitals asked a real server for passes on over 30 versions of a trunk of 9 MiB, with Adam. The server grew by 763 MiB with a budget of 768 MiB, which allows 960 MiB. |
| Listing the calls at every size of batch refuses published models. | We ran it on DenseNet, ResNet, SE-ResNet, EfficientNet, ViT, UNETR, SwinUNETR, SegResNet and three U-Nets of MONAI, each opened to three depths. None was refused. DynUNet with deep supervision was refused at one depth, at which a recording refuses it too. |
| Routine revocations lose a job, or a hospital takes a cancelled job for one that a lying server has ended. | On real processes we finished one job, cancelled one and declined one. We then renewed and revoked the keys of all three servers and of the hospital, and replaced the disks of the hospital and of a server. All three jobs stood as before, the hospital rebuilt both models, and a job that started from the cancelled one finished. |
| `[start]`, the best epoch and each hospital's BatchNorm statistics do not survive faults together. | On real processes a chain of three pruned runs met lost, damaged and old disks, a blackout, `recover`, `admit`, `retire`, `drain` and `stop`. Two jobs under `serve` lost the disks of both hospitals and of all three servers in turn. At the best epoch, `evaluate`, `predict` and the exported weights in plain PyTorch agreed to within 2e-7, and under `run` so did the report. |
| A slow hospital is retired, loses every step to its lease or cannot rebuild, or a new coordinator forgets who is slow. | In the simulator, slow sites that waited over two minutes for a lone server were not retired with `retire_after_s` at 6. Uploads of 4 s finished under a lease of 5 s. A slow and a quick site each rebuilt a lost disk. Killing each server in turn left the quick site gaps of 1.1 s at most. |
| Seed 143300243 of the simulation failed on 7ee005d, because a part of a snapshot was never mended. | The check was wrong. The job had failed before any server had stored that part's entry, so no log named the file. The check now damages only the parts that a stored log names. |
| Changing `credentials` or `mirror` in the node file leaves the later jobs' folders behind. | We read the code, and ran nothing. A later job's credentials always lie in the kit, and the file that leads from them to the node's own is written again at every start. All jobs share the one mirror folder, and `serve` writes whatever a new mirror lacks. A change of `state` [did leave them behind](a-moved-state-folder-left-later-jobs-behind.md). |
| A slow hospital is starved because its trial turns it away. | It loses a turn or two, and no more. In the simulator, three sites with uploads of 4 s shared the one server of three that serves slow sites, so a round of turns took 13 s. A site whose trial began while it waited there was sent to the other servers, and then queued again. In 16 runs of 120 s, each slow site saved 7 to 13 steps, the longest gap was 34 s, and the three together saved as many steps as that server could carry. With a seed of that gap, run for 600 s, they saved 50, 45 and 46, with no longer gap, as trials become ever rarer. This is the price of a trial, and no promise bounds a slow site's own gaps. |
| A hospital whose starting model is never rebuilt, or whose disk is full before its first message, holds a job until it is retired by hand. | That is so while it only waits, and it is meant: `test_a_site_shows_the_job_that_it_is_there_until_its_process_can` shows both waits. We ran nothing else. Such a hospital is there, its log says what it waits for, and it trains once the servers or the disk are mended. Retiring is final, so we leave that to the operator, and the runbook says so. If the rebuild fails instead, the hospital reports the job as failing, and the job makes way for the next. |
| A `retire` after `StopWaiting` does not choose the best epoch again. | That is so, and it is meant: `test_the_best_epoch_is_open_to_change_until_the_log_says_otherwise` shows that the entry fixes it. By then hospitals may have shared their evaluations of that epoch, and only some servers need have what follows the job's end. We ran nothing else. |
| A record of checks that was begun with a wrong secret makes `serve` repeat `evaluate` for ever, and in silence. | We read the code, and ran nothing. Only the command's output is discarded. Its error, which names the record and the fix, goes to the log of `serve` at each try. The tries end with the job, which waits two minutes for them at most. |
| For a job whose own servers have all left, `recover` waits for none of the later servers as it begins a new generation. | It never succeeds with nobody to wait for. It asks again until the new ledger has enlisted a later server and that server is ready, and otherwise fails after a minute. `test_a_later_server_is_awaited_if_the_servers_of_the_log_have_left` shows both in virtual time. We ran no real processes. |
| The fuzzer ran into its limit of ten minutes once, so a spoilt frame may hang a node. | The machine had three or four times as much work as cores. The fuzzer runs 61 hospitals and a server in one process, and when that gets too little of a core, nearly all of them wait in handshakes that time out. With so much load, 109 of 116 runs stalled for 30 s. In 18 runs that shared one core with one to three busy loops for a minute, each finished within half a minute after the loops had ended, on 66e7510 as on c7244f7. Accepting 16 callers at a time made it worse. So the test needs a core, and we left it as it is. |
| A cancelled job may never close if a server's disk is full. | Any one server closes it within three times `STOPPING_S`, whether or not its process answers. `tests/installation/test_every_state.py` checks that in every state of a job. On real processes the job closed after 63 s. |
| A hospital's rebuild of a closed job may lose each turn near its end. | A turn that is cut short doubles. In `tests/installation/test_every_state.py`, repairs of up to 30 turns' length all finish, even if each starts from nothing and another never ends. |
| `drain` may never end while jobs begin and end. | It must look again after each, as a new job may have put replicas on the server. On real processes it ended within 18 to 34 s. It gives up after `--wait-s`, and says what is awaited. We did not reproduce the one wait of 250 s. |
| One machine with two addresses, or with a name that cannot be looked up, counts as two. | `provision` cannot see that. But it gives the first server, and the first member, of each host the same port on all interfaces, so the second cannot start there. `test_a_machine_with_two_addresses_cannot_run_as_two` shows that. An operator who edits `listen`, or runs virtual machines on one host, must name the zones. |
| Nobody hears that a server's or a member's certificate expires. | `status` and the console warn of it in the alliance's folder. Prometheus has no such alert, and none is promised. |
| A member that has lost its state folder cannot start on a full disk. | It needs room for its copy, and only waits. A real member on a full file system said `No space left on device`, while the other three committed. Once room was freed, it rejoined by itself with the whole log. |
| Under overload, something keeps a snapshot from completing for minutes. | We read the code, and ran nothing. Each hospital settles its part with up to 32 passes, and measures a trunk's statistics with 32 more, one at a time beside its training. Passes of 2 to 4 s therefore make two minutes. We found no timer that discards that work, but a measurement begins again at each server that the hospital moves to. |
| With `keep_best`, an absent hospital slows the others for the job's first 10 s. | That is so, and [it is meant](../epochs-together.md): otherwise a start that is some seconds late costs a short job all its early epochs. We ran nothing. |
| `[start]` accepts a change from `Findings` to `Classes`. | We read the code, and ran nothing. In both tasks a higher logit means more of the finding with that name, and the names and their order must be the same. So the weights are a sound start, and every score and export is of the new task. A change to or from `Regression` is refused. |
| A pretrained model gives wrong answers, because it gets scans from -2 to 2. | We read the code, and ran nothing. Training, scoring, `predict` and `read_scans` all use that scale, and `about.json` states it. A model that expects another scale may start from worse features, but its scores are true of it. |
| Damage to etcd's database may add up across the members, as nothing checks that file. | We read the code, and ran nothing. Every value has a checksum that its reader checks, no member sends its database to another, and each bootstrap builds it anew from Raft's log. |

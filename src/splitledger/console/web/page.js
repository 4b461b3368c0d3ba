// Draws the overview, and tells the life of a step. It asks the console, or if the page is a file,
// reads the same answers from inside it. Nodes' words become text nodes only, and never markup.
"use strict";

const SHEET_STEPS = 256; // as in store.py
const REFRESH_MS = 2000;
const LATE_S = 4; // older news is no reason for green
const STALE_S = 20;
const LETTER_PX = 7; // at most, in a chart's label
const LISTED_SNAPSHOTS = 50;
const HEALTH = { // the tone, and the word for it
  absent: ["bad", "out of touch"], stalled: ["bad", "not saving"], refused: ["bad", "refused"],
  struggling: ["wary", "struggling"],
  awaited: ["wary", "not joined"], unknown: ["idle", "unknown"], paused: ["idle", "paused"], resting: ["idle", "resting"], stopped: ["idle", "stopped"],
  saving: ["good", "saving"], finishing: ["plain", "finishing"], done: ["plain", "done"], retired: ["idle", "retired"],
};
const REASONS = {
  "lease-expired": "not done within its lease",
  "no-room": "waited too long for memory",
  "not-ready": "its server was catching up",
  "server-lost": "its server stopped answering",
  "hospital-lost": "its hospital's connection broke",
  "hospital-silent": "its memory was reclaimed",
  "fenced": "its hospital started again",
  "non-finite": "the loss or a gradient was not finite",
  "model-failed": "the trunk's code raised an exception",
  "miscomputed": "another server had another result",
  "not-durable": "too few disks took its record",
  "forbidden": "it broke the protocol's rules",
  "pruned": "it read a version that is no longer kept",
};
const LANES = ["drill", "hospital", "trunk", "ledger", "run"];

const $ = (id) => document.getElementById(id);
const isFile = Boolean($("record/overview"));
let overview, shown; // the latest overview, and the step whose life is open

// Making elements, and putting numbers in words.

function make(tag, classes, ...children) {
  const element = document.createElement(tag);
  element.className = classes;
  element.append(...children.filter((child) => child !== null));
  return element;
}

function shape(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function bar(share) {
  const filled = make("div", "");
  filled.style.width = `${Math.min(100, 100 * share)}%`;
  return make("div", "bar", filled);
}

// One with an `id` is used again at each refresh, so that it can keep the keyboard's focus.
function stepButton(step, classes, children, id = null) {
  const button = $(id) ?? make("button", "");
  if (id) button.id = id;
  button.className = classes;
  button.dataset.step = step;
  button.replaceChildren(...children.filter((child) => child !== null));
  return button;
}

const stepLink = (step, id) => stepButton(step, "link", [step], id);
const row = (...children) => make("div", "row", ...children);
const small = (words) => make("small", "", words);
const toned = (tone, words) => make("span", `toned ${tone}`, words);
const cell = (content) => make("td", "", content);
const aside = (words) => make("td", "quiet", words);
const line = (...cells) => make("tr", "", ...cells);
const fill = (id, children, otherwise) =>
  $(id).replaceChildren(...(children.length || !otherwise ? children : [line(aside(otherwise))]));
const withCode = (words) => words.split("`").map((part, n) => (n % 2 ? make("code", "", part) : part));
const count = new Intl.NumberFormat("en-GB").format;
const mib = (bytes) => count(Math.round(bytes / 2 ** 20));
const size = (bytes) => (bytes < 2 ** 30 ? `${mib(bytes)} MiB` : `${(bytes / 2 ** 30).toFixed(1)} GiB`);
const clock = timeFormat({ timeStyle: "medium" });
const dated = timeFormat({ dateStyle: "medium", timeStyle: "long" }); // with the zone of all the page's times
const daily = timeFormat({ day: "numeric", month: "short", hour: "2-digit", minute: "2-digit" });
const zoned = timeFormat({ day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", timeZoneName: "short" });
const isOver = () => ["finished", "ended"].includes(overview.phase);
const isAtRest = () => overview.launcher === "stopped";
const isUnread = () => !isOver() && !isAtRest() && overview.time - (overview.read_at ?? overview.time) > STALE_S;
const someOf = (names) => (names.length <= 3 ? names.join(", ") : `${names[0]} and ${names.length - 1} others`);
const speed = (steps) => (steps > 0 && steps < 0.1 ? steps.toPrecision(1) : steps.toFixed(1));
const scoreOf = (hospital) => hospital.own_score ?? hospital.score;
const isServing = (server) => ["serving", "draining"].includes(server.stage);

function timeFormat(styles) {
  const { format } = new Intl.DateTimeFormat("en-GB", styles);
  return (time) => format(time * 1000);
}

function span(seconds) {
  if (seconds < 100) return `${Math.max(0, Math.round(seconds))} s`;
  if (seconds < 6000) return `${Math.round(seconds / 60)} min`;
  return seconds < 172800 ? `${(seconds / 3600).toFixed(1)} h` : `${Math.round(seconds / 86400)} days`;
}

// The overview.

function showVerdict(tone, headline, notices = []) {
  const lines = notices.map(({ is_urgent, words, fix }) =>
    make("p", "", toned(is_urgent ? "bad" : "wary", words), ...withCode(fix)));
  $("verdict").className = tone;
  fill("verdict", [make("h2", "", headline), ...lines]);
  document.title = `${headline} · splitledger`;
}

function drawVerdict() {
  const { notices, phase, is_stopped, left_s, behind } = overview, isLate = consoleTime - overview.time > LATE_S;
  const resting = overview.hospitals.filter((each) => each.health === "resting");
  if (notices.some((notice) => notice.is_urgent)) showVerdict("bad", "This run needs you", notices);
  else if (phase === "ended") showVerdict("wary", "The job was cancelled or has failed, and has no final snapshot", notices);
  else if (isOver()) showVerdict(notices.length ? "wary" : "good", `The run ${is_stopped ? "was stopped early" : "is finished"}, and its final snapshot is complete`, notices);
  else if (phase === "starting") showVerdict("plain", "Waiting for the first step", notices);
  else if (phase === "closing") showVerdict("plain", "Every step is saved, and the final snapshot is being made", notices);
  else if (notices.length) showVerdict("wary", "Worth a look", notices);
  else if (!isLate && resting.length) showVerdict("plain", `${someOf(resting.map((each) => each.name))} ${resting.length > 1 ? "are outside their hours, and the first is" : "is outside its hours, and is"} back on ${zoned(Math.min(...resting.map((each) => each.back_at)))}`);
  else if (isLate || left_s === null || overview.hospitals.some((each) => each.health === "unknown")) showVerdict("plain", "Watching for steps");
  else if (behind.length) showVerdict("plain", `Every hospital with work left is saving steps, and ${someOf(behind)} will finish long after the others`);
  else showVerdict("good", "All is well: every hospital with work left is saving steps");
}

function drawFigures() {
  const { saved, total, hospitals, servers, members, left_s, behind } = overview;
  const figure = (label, value, note, tone = "", ...more) =>
    make("div", tone, make("div", "quiet", label), make("b", "", value), small(note), ...more);
  const outOf = (label, all, isWell, tone, isUnknown = () => false) => {
    if (all.length && all.every(isUnknown)) return figure(label, "unknown", "");
    const well = all.filter(isWell).length;
    return figure(label, count(well), `of ${count(all.length)}`, well < all.length ? tone : "");
  };
  const refused = Object.values(overview.reasons).reduce((sum, each) => sum + each, 0);
  const rate = isOver() ? overview.mean_steps_per_s : overview.steps_per_s, isLive = !isOver() && !isAtRest();
  const whose = saved === total ? "while the models are settled" : left_s === null ? ""
    : `of training${overview.phase === "paused" ? " once resumed" : ""}${behind.length ? `, at the pace of ${someOf(behind)}` : ""}; settling and any unforeseen rest come on top`;
  const working = hospitals.filter((each) => each.saved < each.total && !["done", "resting", "stopped", "retired"].includes(each.health));
  const scores = hospitals.map(scoreOf).filter((each) => each !== null);
  const score = scores.reduce((sum, each) => sum + each, 0) / scores.length;
  const { epoch, furthest_epoch, epochs, best_epoch, is_at_hand } = overview.learning;
  const [fullest] = servers.filter((each) => each.vitals?.disk).sort((a, b) => a.vitals.disk.free_bytes - b.vitals.disk.free_bytes);
  const hasBad = working.some((each) => HEALTH[each.health][0] === "bad");
  const awaited = overview.phase === "closing" ? overview.snapshots.at(-1).awaited : [];
  const limit = awaited.length ? `the final snapshot, which awaits ${someOf(awaited)}` : overview.limited_by?.words;
  fill("limited", limit && isLive ? withCode(`The job is limited by ${limit}.`) : []);
  fill("figures", [
    figure("Saved steps", count(saved), overview.is_stopped ? "when it was stopped" : `of ${count(total)}`, "", bar(total ? saved / total : 1)),
    figure("Epoch", count(epoch), `of ${count(epochs)}${furthest_epoch > epoch ? `; some are in epoch ${count(furthest_epoch)}` : ""}${best_epoch ? `; the best is ${best_epoch}` : ""}`),
    isLive && figure("Time left", left_s ? span(left_s) : "unknown", whose),
    rate !== null && figure("Steps a second", speed(rate), !isOver() ? "" : overview.launcher ? "on average" : "on average, while watched"),
    figure("Refused steps", count(refused), `${((100 * refused) / (saved + refused || 1)).toFixed(1)}%`),
    working.length && outOf("Hospitals saving", working, (each) => each.health === "saving", hasBad ? "bad" : "", (each) => each.health === "unknown"),
    isLive && outOf("Trunk servers ready", servers.filter(isServing), (each) => each.vitals?.ready, "wary"),
    isLive && outOf("Ledger members voting", members, (each) => ["leader", "follower"].includes(each.raft_role), "wary", (each) => each.raft_role === "unknown"),
    overview.folder_bytes !== null && figure("Disk used", size(overview.folder_bytes), "in the run's folder"),
    fullest && figure("Disk free", size(fullest.vitals.disk.free_bytes), `at ${fullest.name}, the least`),
    scores.length && figure(`Latest ${is_at_hand ? "" : "shared "}${overview.metric}`, score.toFixed(3), `mean of ${scores.length}`),
  ].filter(Boolean));
}

function hospitalTile(hospital) {
  const { name, health, saved, total, saved_at, last_saved, reason, lately, steps_per_s, left_s } = hospital;
  const score = scoreOf(hospital), refusals = lately.filter(Boolean);
  const sent = Object.entries(hospital.sent_bytes ?? {}).filter(([, bytes]) => bytes);
  const [tone, word] = HEALTH[health];
  let when = saved_at ? `${span(overview.time - saved_at)} ago` : "";
  if (saved_at && overview.time - saved_at < 1) when = "just now";
  if (health === "done") when = saved_at ? clock(saved_at) : "";
  const hasPace = ["saving", "struggling"].includes(health) && left_s !== null;
  const tile = stepButton(last_saved ?? `${name}/${hospital.next_step[0] || 1}/0`, `tile ${tone}`, [
    row(make("b", "", name), toned(tone, word)), bar(saved / total),
    row(small(`${count(saved)} / ${count(total)}`), small(when)),
    hasPace ? row(small(`${speed(steps_per_s)} steps/s`), small(`${span(left_s)} left`)) : null,
    hospital.back_at ? row(small(`back on ${zoned(hospital.back_at)}`)) : null,
    hospital.mbit_s ? row(small(`its own limit: ${count(hospital.mbit_s)} Mbit/s`)) : null,
    health === "refused" ? row(small(reason)) : null,
    health === "struggling" ? row(small(`${refusals.length} of ${lately.length}: ${refusals.at(-1)}`)) : null,
    score === null ? null : row(small(`${overview.metric} ${score.toFixed(3)}`)),
    sent.length ? row(small(`sent ${size(sent.reduce((sum, [, bytes]) => sum + bytes, 0))}`)) : null,
  ], `tile/${name}`);
  tile.title = `${name}. Last saved step: ${last_saved ?? "none"}. Refused: ${count(hospital.refused)}.`
    + sent.map(([purpose, bytes]) => ` Sent for ${purpose}: ${count(bytes)} bytes.`).join("");
  return tile;
}

function drawHospitals() {
  const rank = (each) => ["wary", "bad"].indexOf(HEALTH[each.health][0]);
  fill("hospitals", overview.hospitals.toSorted((a, b) => rank(b) - rank(a)).map(hospitalTile));
  const tally = Object.entries(HEALTH).flatMap(([health, [, word]]) => {
    const some = overview.hospitals.filter((each) => each.health === health);
    return some.length ? [`${some.length} ${word}`] : [];
  });
  $("tally").textContent = `${tally.join(", ")} · healthy means a step saved in the last ${span(overview.patience_s)}, or longer on a slow link`;
}

function serverTile(server) {
  const { name, stage, vitals, peak_bytes } = server, budget = overview.budget_bytes;
  const title = row(make("b", "", name));
  if (!isServing(server)) return make("div", "tile idle", title, bar(0), row(small(stage)));
  if (isOver() && server.answers !== false) return make("div", "tile", title, bar(peak_bytes / budget), row(small(peak_bytes ? `${mib(peak_bytes)} MiB` : "not seen")));
  if (isAtRest()) return make("div", "tile idle", title, bar(0), row(toned("idle", "stopped")));
  if (!vitals) return make("div", "tile wary", title, bar(0), row(toned("wary", server.answers ? "not ready" : "no answer")));
  const bytes = vitals.held_bytes;
  const state = vitals.ready ? (name in overview.slow ? "slow" : stage) : "not ready";
  const tile = make("div", vitals.ready && state !== "slow" ? "tile" : "tile wary", title, bar(bytes / budget),
    state === "serving"
      ? row(small(`${mib(bytes)} MiB`), small(`×${vitals.load.toFixed(1)}`))
      : row(toned("wary", state)));
  tile.title = `At most ${mib(peak_bytes)} MiB so far. At position ${count(vitals.position)}.`
    + (vitals.disk ? ` Its disk has ${size(vitals.disk.used_bytes)} used and ${size(vitals.disk.free_bytes)} free.` : "")
    + (vitals.waiting ? ` Waiting for ${vitals.waiting}.` : "");
  return tile;
}

function drawCore() {
  const budget = `of ${mib(overview.budget_bytes)} MiB`;
  $("budget").textContent = isOver() ? `peak memory held, ${budget}` : `memory held ${budget}, and load`;
  const isUnhealthy = (server) => isServing(server) && !server.vitals?.ready && !isOver();
  fill("servers", overview.servers.toSorted((a, b) => isUnhealthy(b) - isUnhealthy(a)).map(serverTile));
  $("position").textContent = `${count(overview.position)} entries, trunk version ${count(overview.version)}`;
  fill("members", overview.members.map(({ name, raft_role }) => {
    if (name in overview.slow && !isOver()) return make("div", "tile wary", row(make("b", "", name)), row(toned("wary", "slow")));
    const tone = { leader: "good", follower: "good", unknown: "idle" }[raft_role] ?? "wary";
    const word = { silent: "no answer", unknown: isAtRest() ? "stopped" : raft_role }[raft_role] ?? raft_role;
    return make("div", `tile ${tone}`, row(make("b", "", name)), row(toned(tone, word)));
  }));
  fill("snapshots", overview.snapshots.slice(-LISTED_SNAPSHOTS).toReversed().map(({ number, steps, final, awaited, is_best }) => {
    const who = awaited.length > 3 ? `${awaited.length} parties` : awaited.join(", ");
    return line(cell(`${number}${final ? ", final" : ""}${is_best ? ", best" : ""}`), cell(`at step ${count(steps)}`),
      cell(awaited.length ? toned("wary", `awaits ${who}`) : toned("good", "complete")));
  }), "None yet.");
}

function drawRefusals() {
  const reasons = Object.entries(overview.reasons).sort((a, b) => b[1] - a[1]);
  fill("reasons", reasons.map(([reason, times]) =>
    line(cell(count(times)), cell(toned("idle", reason)), aside(REASONS[reason] ?? ""))));
  fill("refusals", overview.refusals.toReversed().map(([hospital, incarnation, sequence, , , time, reason]) => {
    const step = `${hospital}/${incarnation}/${sequence}`;
    return line(aside(time ? clock(time) : "earlier"), cell(stepLink(step, `refusal/${step}`)), aside(reason));
  }), "None.");
}

// What is trained, and how it learns.

function drawCurve(id, points, last, otherwise, mark = () => []) {
  if (!points.length) return fill(id, [shape("text", { y: 20 }, otherwise)]);
  const left = 44, right = $(id).clientWidth - 8, top = 18, floor = 108;
  const values = points.map(([, value]) => value), low = Math.min(...values), high = Math.max(...values);
  const x = (at) => left + ((right - left) * at) / Math.max(1, last);
  const y = (value) => (high > low ? floor - ((floor - top) * (value - low)) / (high - low) : (top + floor) / 2);
  fill(id, [
    ...[...new Set([low, high])].flatMap((value) => [
      shape("line", { x1: left, x2: right, y1: y(value), y2: y(value) }),
      shape("text", { x: left - 6, y: y(value) + 4, "text-anchor": "end" }, value.toPrecision(3))]),
    shape("text", { x: left, y: floor + 18 }, "0"),
    shape("text", { x: right, y: floor + 18, "text-anchor": "end" }, count(last)),
    shape("polyline", { class: "edge", points: points.map(([at, value]) => `${x(at)},${y(value)}`).join(" ") }),
    ...points.flatMap((point) => mark(point, x(point[0]), y(point[1]))),
  ]);
}

function drawLearning() {
  const { network, epoch, best_epoch, scores, losses, is_at_hand } = overview.learning;
  fill("network", network.map(([name, words]) => line(aside(name), cell(words))));
  drawCurve("losses", losses, overview.saved, is_at_hand ? "None yet." : "Losses never leave a hospital. Each site has its own curves.");
  $("metric").textContent = `Held-out ${overview.metric || "score"}`;
  $("whose").textContent = `mean of the hospitals${is_at_hand ? "" : " that share it"}, by epoch`
    + (scores[0]?.[0] > 1 ? `, from epoch ${count(scores[0][0])} on` : "");
  const most = Math.max(...scores.map(([, , hospitals]) => hospitals));
  const none = is_at_hand ? "The first comes when an epoch has ended." : "No hospital has shared a score so far.";
  drawCurve("scores", scores, Math.max(epoch, ...scores.map(([at]) => at)), none, ([at, mean, hospitals, lacking], cx, cy) => [
    shape("circle", { class: at === best_epoch ? "good" : hospitals < most ? "partial" : "", cx, cy, r: at === best_epoch ? 4.5 : 3 },
      shape("title", {}, `Epoch ${at}: ${mean.toFixed(3)}, from ${hospitals}${lacking.length ? `, without ${lacking.join(", ")}` : ""}, each over its own findings, however few their studies`)),
    ...(at === best_epoch ? [shape("text", { x: cx, y: cy - 8, "text-anchor": "end" }, "best")] : []),
  ]);
}

// The timeline.

function toneOf({ lane, is_fault }) {
  if (lane === "drill" || !is_fault) return lane === "drill" ? "drill" : "plain";
  return lane === "hospital" ? "bad" : "wary";
}

// An event that nobody saw has no time, so it follows the latest of those before it in the log.
function newestFirst(events) {
  let latest = 0;
  const dates = new Map(events.toSorted((a, b) => a.saved - b.saved).map((event) => {
    latest = Math.max(latest, event.start ?? 0);
    return [event, event.start ?? latest];
  }));
  return [...dates.keys()].sort((a, b) => dates.get(a) - dates.get(b)).reverse();
}

function drawEvents() {
  const events = newestFirst(overview.events);
  fill("events", events.map((event) => {
    const { lane, words, start, end, saved } = event;
    const lasted = start === end || lane === "drill" ? "" : end === null ? "ongoing" : span(end - start);
    return line(aside(start ? clock(start) : `step ${count(saved)}`),
      make("td", "", toned(toneOf(event), "● "), lane === "drill" ? `drill: ${words}` : words), aside(lasted));
  }), "Nothing has happened but training.");
}

function drawChart() {
  const { samples, time } = overview, chart = $("chart");
  const events = overview.events.filter((event) => event.start !== null);
  if (samples.length < 2) return fill("chart", [shape("text", { y: 20 }, "Too little has been watched to draw.")]);
  const lanes = LANES.filter((lane) => lane !== "drill" || events.some((event) => event.lane === lane));
  const left = 56, right = chart.clientWidth - 4, axis = 196, floor = axis - 18 - 14 * lanes.length;
  const first = samples[0][0], last = isOver() ? samples.at(-1)[0] + REFRESH_MS / 1000 : time;
  const x = (at) => left + (right - left) * Math.min(1, Math.max(0, (at - first) / (last - first)));
  const rates = samples.slice(1).map(([at, saved], n) => [at, (saved - samples[n][1]) / (at - samples[n][0])]);
  const most = Math.max(0.01, ...rates.map(([, rate]) => rate)), unit = 10 ** Math.floor(Math.log10(most)) / 2;
  const top = Math.ceil(most / unit) * unit, y = (rate) => floor - ((floor - 8) * rate) / top;
  const edge = rates.map(([at, rate], n) => `${x(samples[n][0])},${y(rate)} ${x(at)},${y(rate)}`).join(" ");
  const label = (at, words) => shape("text", { x: left - 8, y: at + 4, "text-anchor": "end" }, words);
  const rule = (at) => shape("line", { x1: left, x2: right, y1: at, y2: at });
  // A label at either end lies wholly on one side of its place, so a gap takes one and a half.
  const spelt = last - first > 86400 ? daily : clock, labelWidth = LETTER_PX * spelt(last).length;
  const gaps = Math.max(1, Math.min(4, Math.floor((right - left) / (1.5 * labelWidth + 8))));
  const laneY = (lane) => floor + 13 + 14 * lanes.indexOf(lane);
  fill("chart", [
    ...[0, top / 2, top].flatMap((rate) => [rule(y(rate)), label(y(rate), count(rate))]),
    shape("polygon", { class: "rate", points: `${left},${floor} ${edge} ${x(rates.at(-1)[0])},${floor}` }),
    shape("polyline", { class: "edge", points: edge }),
    ...(overview.unwatched ?? []).map(([from, to]) => shape("rect",
      { class: "unwatched", x: x(from), y: 0, width: x(to) - x(from), height: floor + 2 }, shape("title", {}, "The console could not read the log."))),
    ...lanes.flatMap((lane) => [rule(laneY(lane)), label(laneY(lane), lane)]),
    ...events.map((event) => shape("rect", {
      class: toneOf(event), x: x(event.start), y: laneY(event.lane) - 4, rx: 2, height: 8,
      width: Math.max(4, x(event.end ?? time) - x(event.start)),
    }, shape("title", {}, `${dated(event.start)}: ${event.words}`))),
    ...Array.from({ length: gaps + 1 }, (_, n) => {
      const at = first + ((last - first) * n) / gaps, anchor = n === 0 ? "start" : n === gaps ? "end" : "middle";
      return shape("text", { class: "time", x: x(at), y: axis + 2, "text-anchor": anchor }, spelt(at));
    }),
  ]);
}

// The life of a step. Each stage is a tone, a heading, and some words.

function decidedLife([name, , , batch, position, time, reason, place, server, shard, version, staleness, weight, round, next]) {
  const when = `At position ${count(position)} of the log${time ? `, seen ${dated(time)}` : ""}.`;
  const { epoch_steps } = overview.hospitals.find((each) => each.name === name), epoch = Math.floor(batch / epoch_steps);
  const submitted = ["plain", "Submitted",
    `For batch ${count(batch % epoch_steps)} of its hospital's epoch ${count(epoch + 1)}. The log counts from 0, and calls that epoch ${count(epoch)}.`];
  if (reason) {
    return [submitted, ["bad", `Refused: ${reason}`, `${REASONS[reason] ? `Why: ${REASONS[reason]}. ` : ""}${when}`],
      next ? ["plain", "Tried again", "It changed no weights. Its batch went on as ", stepLink(next)]
        : ["idle", "Not tried again yet", "It changed no weights."]];
  }
  const snapshot = overview.snapshots.find((each) => each.steps > place);
  return [submitted,
    ["plain", "Computed", `On ${server}, with version ${count(version)} of the trunk.`],
    ["plain", "Recorded", `Its trunk gradient went to ${shard.replaceAll(" ", ", ")}.`],
    ["good", "Saved", `${when} It is saved step ${count(place + 1)}, ${count(staleness)} steps stale, with weight ${+weight.toFixed(3)}.`],
    round ? ["plain", "Applied", `It is part of version ${count(round)} of the trunk.`]
      : ["idle", "Not in the trunk yet", "Its round has yet to close."],
    snapshot ? ["plain", "In a snapshot", `It is in snapshot ${snapshot.number}, and in every later one.`]
      : ["idle", "In no snapshot yet", ""]];
}

function undecidedLife(name, incarnation, sequence) {
  const hospital = overview.hospitals.find((each) => each.name === name);
  if (!hospital) return [["wary", "Unknown", `This run has no ${name}.`]];
  if (isUnread()) return [["idle", "Not known", `The console has read the log only as far as ${dated(overview.read_at)}.`]];
  if (incarnation < hospital.next_step[0] || hospital.health === "retired") {
    return [["idle", "Never saved", "The log does not name it, and its incarnation is fenced, so it never will."]];
  }
  if (overview.phase === "finished") return [["idle", "Never saved", "The run is finished, and its log does not name it."]];
  return [["idle", "Not decided", `The log does not name it so far.${isAtRest() || isOver() ? "" : " It may be in flight."}`]];
}

async function lifeOf(text) {
  const [, run, name, ...numbers] = text.match(/^(?:(.+)\/)?([a-z][a-z0-9-]*)\/(\d{1,9})\/(\d{1,9})$/) ?? [];
  if (!name) return [["wary", "Not a step's ID", "That is hospital, incarnation and number: hospital-3/1/42."]];
  if (run && run !== overview.run) return [["wary", "Of another run", `This one is ${overview.run}.`]];
  const [incarnation, sequence] = numbers.map(Number);
  const sheet = await ask(`steps/${name}/${incarnation}/${Math.floor(sequence / SHEET_STEPS)}`);
  const step = sheet.find((each) => each[2] === sequence);
  return step ? decidedLife(step) : undecidedLife(name, incarnation, sequence);
}

async function showLife(text) {
  shown = text;
  const stages = await lifeOf(text).catch((error) => [["bad", "The console does not answer", error.message]]);
  if (shown !== text) return;
  $("life-name").textContent = text;
  fill("life-story", stages.map(([tone, heading, ...words]) => make("li", tone, make("b", "", heading), ...words)));
  if (!$("life").open) $("life").showModal();
}

// Getting the answers.

let consoleTime; // by the console's clock, which ours may differ from

async function ask(name) {
  if (isFile) {
    if (!$(`record/${name}`)) return [];
    const bytes = Uint8Array.from(atob($(`record/${name}`).textContent), (each) => each.charCodeAt(0));
    return new Response(new Blob([bytes]).stream().pipeThrough(new DecompressionStream("gzip"))).json();
  }
  const headers = { Authorization: `Bearer ${encodeURIComponent(sessionStorage.getItem("token"))}` };
  const response = await fetch(name, { headers, signal: AbortSignal.timeout(STALE_S * 500) });
  $("door").hidden = response.status !== 401;
  if (!response.ok) throw new Error(await response.text(), { cause: response.status });
  consoleTime = Date.parse(response.headers.get("Date")) / 1000;
  return response.json();
}

function showStale(headline, words, is_urgent = true) {
  const fix = overview ? `What follows is as of ${dated(overview.time)}.` : "";
  showVerdict(is_urgent ? "bad" : "plain", headline, [{ is_urgent, words, fix }]);
  document.querySelector("main").classList.add("stale");
}

function askForToken() {
  document.querySelector("main").hidden = $("find").hidden = true;
  $("wrong").hidden = !sessionStorage.getItem("token");
  for (const id of ["verdict", "run", "clock"]) fill(id, []);
  $("life").close();
  document.title = "splitledger";
  overview = undefined;
}

function draw() {
  const main = document.querySelector("main"), focused = document.activeElement;
  if (main.matches(":active")) return; // or a click that has begun would end on nothing
  main.hidden = $("find").hidden = false;
  main.classList.remove("stale");
  $("run").textContent = `${overview.job ? `job ${overview.job}, ` : ""}run ${overview.run}`;
  $("clock").textContent = `${isFile ? "a record of" : "as of"} ${dated(overview.time)}`
    + (isUnread() ? `; the steps are as of ${dated(overview.read_at)}` : "");
  for (const part of [drawVerdict, drawFigures, drawLearning, drawChart, drawEvents, drawHospitals, drawCore, drawRefusals]) part();
  if (focused !== document.activeElement) focused.focus({ preventScroll: true });
  if (consoleTime - overview.time > STALE_S && (!isOver() || overview.servers.some((each) => each.answers !== null))) {
    showStale("This page is out of date", "The console is still reading the log, or has stopped looking. Its own output may say why.");
  }
}

// Returns whether the console has answered. That of a `run` goes once it has shown the end.
async function refresh(name = "overview") {
  try {
    overview = await ask(name);
  } catch (error) {
    if (error.cause === 401) askForToken();
    else if (overview && isOver() && isAtRest()) draw();
    else showStale("No news from the console", error.cause ? error.message : "It has stopped, or cannot be reached.", error.cause !== 503);
    return false;
  }
  draw();
  return true;
}

async function keepFresh(name) {
  let hasAnswered = false;
  try {
    hasAnswered = await refresh(name);
  } finally {
    if (hasAnswered && !isFile) keepFresh("overview?next");
    else if (!isFile) setTimeout(keepFresh, REFRESH_MS);
  }
}

function onSubmit(id, act) {
  $(id).addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}

function takeToken() {
  if (!location.hash.startsWith("#token=")) return;
  sessionStorage.setItem("token", location.hash.slice("#token=".length));
  history.replaceState(null, "", location.pathname);
}

const moved = (by) => showLife(shown.replace(/\d+$/, (number) => Math.max(0, Number(number) + by)));
onSubmit("find", () => showLife($("step").value.trim()));
onSubmit("door", () => {
  sessionStorage.setItem("token", $("token").value.trim());
  refresh();
});
$("earlier").onclick = () => moved(-1);
$("later").onclick = () => moved(1);
$("close").onclick = () => $("life").close();
addEventListener("click", ({ target }) => {
  const link = target.closest("[data-step]");
  if (link) showLife(link.dataset.step);
});
addEventListener("resize", () => overview && [drawChart, drawLearning].forEach((part) => part()));
addEventListener("hashchange", takeToken);
takeToken();
keepFresh();

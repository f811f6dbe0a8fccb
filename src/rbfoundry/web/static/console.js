// The console's shell. The server renders and escapes every page; this file fetches pages with the token,
// keeps the part marked data-live fresh, sends forms to the HTTP API and steps through counterexamples.

const REFRESH_MS = 700;
const SLOW_REFRESH_MS = 2000; // of an answer, which changes only if it is put in doubt or beaten
const RETRY_MS = 2000;
const ALARM_REFRESH_MS = 5000;
const CALL_TIMEOUT_MS = 20000;
const MAX_BODY = 1 << 20;

const find = (selector, root = document) => root.querySelector(selector);
const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
const page = find("#page");
let visit = 0; // counts navigations, so that a page that was left stops refreshing
let isSignedIn = false; // true once the cluster has said whose the token is
let cancelling = null; // the path of a cancel whose notice is shown
let pressing = Promise.resolve();

class Refused extends Error {} // The cluster did nothing. After any other error it may have acted.

const UNREACHABLE = "The cluster does not answer. Check that it is running and that this machine can reach it.";

// Every failure leaves here as a sentence for the engineer, never as the browser's own message.
async function call(method, path, body) {
  const { token } = sessionStorage;
  let response, text;
  try {
    response = await fetch(path, {
      method,
      headers: { Authorization: `Bearer ${token}` },
      body,
      signal: AbortSignal.timeout(CALL_TIMEOUT_MS),
    });
    text = await response.text();
  } catch {
    throw new Error(UNREACHABLE);
  }
  if (response.ok) return text;
  const isOurs = response.headers.get("Content-Type")?.includes("json");
  const reason = isOurs && JSON.parse(text).error;
  const error = reason || `Something between here and the cluster refused the call (HTTP ${response.status}).`;
  if (response.status === 401 && token === sessionStorage.token) signOut(`You are signed out: ${error}`);
  throw reason && response.status < 500 ? new Refused(error) : new Error(error);
}

// A line with a caret under it keeps its columns.
function say(element, text) {
  const parts = (text || "").split(/\n(.*\n *\^)$\n?/m);
  const excerpt = (textContent) => Object.assign(document.createElement("pre"), { textContent });
  element.replaceChildren(...parts.map((part, index) => (index % 2 ? excerpt(part) : part)));
  element.hidden = !text;
}

// News outlasts the page that it came from.
function tell(text, hash) {
  const news = find("#news");
  cancelling = null;
  say(news, text);
  if (hash) news.append(" ", Object.assign(document.createElement("a"), { href: hash, textContent: "Open it" }));
}

function clearScreen() {
  isSignedIn = false;
  visit += 1;
  report(null);
  tell(null);
  page.replaceChildren();
  find("nav form").reset();
  find("nav").hidden = true;
}

function signOut(reason) {
  clearScreen();
  say(find("#sign-in [data-error]"), reason);
  sessionStorage.removeItem("token");
  find("#sign-in").hidden = false;
}

async function signIn(pasted) {
  clearScreen();
  // Mail and chat programs wrap a token in curly quotes, break its line and add invisible characters.
  const token = (sessionStorage.token = pasted.replace(/[^!-~]|["'`<>]/g, ""));
  const { name } = JSON.parse(await call("GET", "/api/v1/me"));
  if (token !== sessionStorage.token) return;
  if (name !== sessionStorage.engineer) sessionStorage.clear(); // All that the tab keeps is one engineer's.
  Object.assign(sessionStorage, { token, engineer: name });
  isSignedIn = true;
  find("#sign-out").textContent = `Sign out ${name}`;
  find("nav").hidden = false;
  find("#sign-in").hidden = true;
  find("#sign-in").reset(); // It may hold a token that another engineer pasted.
  say(find("#sign-in [data-error]"), null);
  tellUnsure();
  showPage();
  countAlarms();
}

async function countAlarms() {
  if (!isSignedIn || document.hidden) return;
  try {
    const count = JSON.parse(await call("GET", "/console/alarm-count"));
    say(find("#alarm-count"), count > 0 && "!");
  } catch {
    // The page itself reports an unreachable cluster.
  }
}

async function showPage() {
  if (!isSignedIn) return;
  const thisVisit = ++visit;
  const hash = location.hash.length > "#/".length ? location.hash : "#/requests";
  const route = /^#\/([a-z]+)(\/(?!\.\.?(?:\?|$))[\w.@-]+)?(\?.*)?$/.exec(hash) ?? ["#/unknown", "unknown"];
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = route[1].startsWith(link.hash.slice(2)) ? "page" : null;
  }
  let shown = null;
  while (thisVisit === visit) {
    let pause = REFRESH_MS;
    try {
      if (shown === null || !document.hidden) {
        const html = await call("GET", `/console${route[0].slice(1)}`);
        await pressing;
        if (thisVisit !== visit) return;
        if (html !== shown) draw(html, shown === null, route[1] + (route[2] ?? "") + (route[3]?.startsWith("?like=") ? route[3] : ""));
        shown = html;
        report(null);
        if (noteLookedUp(route[0].slice(2))) forget(route[0].slice(2));
        const live = find("[data-live]", page);
        if (!live) return;
        if (live.dataset.live === "slowly") pause = SLOW_REFRESH_MS;
      }
    } catch (error) {
      if (thisVisit !== visit) return;
      if (error instanceof Refused) {
        page.replaceChildren();
        noteLookedUp(route[0].slice(2));
        return report(error.message);
      }
      report(`${error.message}\nUntil it answers, this page may be out of date. Trying again.`);
      pause = RETRY_MS;
    }
    await sleep(pause);
  }
}

function report(trouble) {
  say(find("#trouble"), trouble);
  page.classList.toggle("stale", Boolean(trouble));
}

function draw(html, isNewPage, path) {
  const fresh = document.createElement("div");
  fresh.innerHTML = html;
  if (isNewPage) {
    page.replaceChildren(...fresh.childNodes);
    restoreDraft(path);
    scrollTo(0, 0);
  } else {
    const live = find("[data-live]", fresh);
    if (live) update(find("[data-live]", page), live);
    else updateChildren(page, fresh);
  }
  document.title = `${find("h1", page).firstChild.textContent.trim()} · rbfoundry`;
  if (find("[data-stepper]")) stepTo(0, false);
  if (cancelling && !find(`[data-cancel="${CSS.escape(cancelling)}"]`)) tellUnsure();
}

// What was typed into a page's form is kept for this tab, until its engineer signs out or another signs in.
function saveDraft(form) {
  try {
    sessionStorage[form.dataset.draft] = JSON.stringify(Object.fromEntries([...new FormData(form)].filter(([, value]) => !(value instanceof File))));
  } catch {
    tell("This text is too long to be kept if you leave the page.");
  }
}

// Files are offered to one request. A form that came with files keeps those that it sent, or the older ones would return.
function forgetOffers({ cameWithOffers, dataset: { draft } }) {
  if (!cameWithOffers && sessionStorage[draft]) sessionStorage[draft] = JSON.stringify({ ...JSON.parse(sessionStorage[draft]), offered: undefined });
}

function restoreDraft(path) {
  const form = find("[data-form=request], [data-form=plans], [data-form=check], [data-form=study]", page);
  if (!form) return;
  form.dataset.draft = `draft ${path}`;
  form.cameWithOffers ??= JSON.parse(form.elements.offered?.value || "[]").length > 0;
  const draft = JSON.parse(sessionStorage[form.dataset.draft] ?? null);
  for (const field of draft ? form.querySelectorAll("[name]") : []) {
    if (field.type === "checkbox") field.checked = field.name in draft;
    else field.value = draft[field.name] ?? field.value;
  }
  showRelevant(form);
}

function showRelevant(form) {
  for (const label of form.querySelectorAll("[data-offering]")) {
    const names = JSON.parse(form.elements.offered.value || "[]").map(({ name }) => name || "unnamed");
    const count = names.length;
    label.hidden = !count;
    find("span", label).textContent = `Offer ${count} ${count === 1 ? "file" : "files"}: ${names.slice(0, 3).join(", ")}${count > 3 ? ", …" : ""}`;
  }
  const hasNetwork = Boolean(form.elements.network?.value.trim());
  for (const field of form.querySelectorAll("[data-without-network]")) field.disabled = hasNetwork;
  if (hasNetwork) find("[data-network]", form).open = true;
  const both = find("[data-when-both]", form);
  if (both) both.hidden = !(Number(form.elements.liars.value) && Number(form.elements.crashes.value));
}

// A refresh changes only the nodes that differ, so the focus, the selection and opened sections stay.
function update(old, fresh) {
  if (!(old instanceof Element)) {
    if (old.nodeValue !== fresh.nodeValue) old.nodeValue = fresh.nodeValue;
    return;
  }
  for (const name of new Set([...old.getAttributeNames(), ...fresh.getAttributeNames()])) {
    if (name === "open" || old.getAttribute(name) === fresh.getAttribute(name)) continue;
    if (fresh.hasAttribute(name)) old.setAttribute(name, fresh.getAttribute(name));
    else old.removeAttribute(name);
  }
  updateChildren(old, fresh);
}

function updateChildren(old, fresh) {
  const kind = (node) => `${node.nodeName} ${node.id}`;
  const isBlank = (node) => node instanceof Text && !node.data.trim();
  let next = old.firstChild;
  for (const wanted of [...fresh.childNodes]) {
    let match = next;
    while (match && kind(match) !== kind(wanted)) match = wanted instanceof Element ? match.nextSibling : null;
    if (!match || isBlank(match) !== isBlank(wanted)) {
      old.insertBefore(wanted, next);
      continue;
    }
    while (next !== match) next = removeAndAdvance(next);
    update(match, wanted);
    next = match.nextSibling;
  }
  while (next) next = removeAndAdvance(next);
}

function removeAndAdvance(node) {
  const following = node.nextSibling;
  node.remove();
  return following;
}

function stepTo(wanted, scroll = true) {
  const frames = [...page.querySelectorAll("[data-frame]")];
  const position = Math.max(0, Math.min(wanted, frames.length - 1));
  frames.forEach((frame, index) => {
    frame.classList.toggle("current", index === position);
    frame.classList.toggle("future", index > position);
  });
  find("[data-position]").textContent = `${position + 1} of ${frames.length}`;
  find("[data-step=back]").disabled = position === 0;
  find("[data-step=next]").disabled = position === frames.length - 1;
  if (scroll) frames[position].scrollIntoView({ block: "nearest" });
}

function step(direction) {
  const position = [...page.querySelectorAll("[data-frame]")].indexOf(find(".frame.current"));
  stepTo({ back: position - 1, next: position + 1, all: Infinity }[direction]);
}

function faultModels({ faults, liars, crashes, both, uniform }) {
  if (faults !== undefined) return faults.split(/\s+or\s+/);
  // Uniformity is about crashers. With liars alone, the same number of nodes may then crash instead.
  if (uniform && Number(liars) && !Number(crashes)) [crashes, both] = [liars, "separately"];
  const byzantine = Number(liars) ? [`byzantine:${Number(liars)}`] : [];
  const crash = Number(crashes) || !Number(liars) ? [`crash:${Number(crashes)}`] : [];
  const kinds = [...byzantine, ...crash];
  const models = both === "together" ? [kinds.join(",")] : kinds;
  return models.map((model, index) => (uniform && index === models.length - 1 ? `${model},uniform` : model));
}

// A call's id is kept until its fate is known, so sending the same again, even after a reload, makes no second request.
const unsure = () => JSON.parse(sessionStorage.unsure ?? "[]");
const forget = (path) => (sessionStorage.unsure = JSON.stringify(unsure().filter((one) => one.path !== path)));
const noun = (path) => ({ checks: "check", studies: "study" })[path.split("/")[0]] ?? "request";

function tellUnsure() {
  const path = unsure().findLast((one) => !one.isLookedUp)?.path;
  if (!path) return tell(null);
  tell(`Your ${noun(path)} got no reply, but may have been saved. Sending it again unchanged makes no second one.`, `#/${path}`);
}

// One that is not found may still arrive, so only its notice goes.
function noteLookedUp(path) {
  if (!unsure().some((one) => one.path === path)) return false;
  sessionStorage.unsure = JSON.stringify(unsure().map((one) => (one.path === path ? { ...one, isLookedUp: true } : one)));
  tellUnsure();
  return true;
}

async function save(form, collection, body) {
  if (body.length > MAX_BODY) throw new Error("This text is too long to send.");
  const earlier = [...unsure(), ...(form.saved ?? [])].find((one) => one?.body === body);
  const id = [...crypto.getRandomValues(new Uint8Array(8))].map((byte) => byte.toString(16).padStart(2, "0")).join("");
  const path = earlier?.path ?? `${collection}/${id}`;
  forget(path);
  sessionStorage.unsure = JSON.stringify([...unsure(), { path, body }]);
  const { engineer } = sessionStorage;
  try {
    await call("PUT", `/api/v1/${path}`, body);
    if (engineer !== sessionStorage.engineer) return;
  } catch (error) {
    if (!(error instanceof Refused)) tellUnsure();
    else if (!earlier) forget(path);
    throw error;
  }
  forget(path);
  form.saved = [...(form.saved ?? []), { path, body }]; // It can be clicked again until the next page is drawn.
  return path;
}

async function create(form, collection, body) {
  const path = await save(form, collection, body);
  if (!path) return;
  forgetOffers(form);
  if (!form.isConnected) return tell(`Your ${noun(path)} is saved.`, `#/${path}`);
  tellUnsure();
  location.hash = `#/${path}`;
}

// The outcome is shown only by the page's own state. A call that got no answer may have been carried out.
async function cancel(path) {
  try {
    await call("POST", `/api/v1/${path}/cancel`);
  } catch (error) {
    if (!isSignedIn) return;
    if (error instanceof Refused) tell(`It was not cancelled: ${error.message}`);
    else tell(`The cancel got no answer, and may still take effect. It is safe to repeat.\n${error.message}`);
    cancelling = path;
  }
}

// A seed may have more digits than a Number holds.
const withSeed = (json, seed) => (seed ? `${json.slice(0, -1)},"seed":${BigInt(seed)}}` : json);

const optional = (text) => (text === "" ? null : Number(text));

const steering = ({ prefer, offer, offered }) => ({
  prefer: prefer === "cheapest" ? undefined : prefer,
  offered: offer && offered ? JSON.parse(offered) : undefined,
});

function installedPlans(text) {
  try {
    const plans = text.trim() ? JSON.parse(text).plans.map(({ source, ranks }) => ({ source, ranks })) : [];
    if (!plans.every(({ source, ranks }) => typeof source === "string" && Array.isArray(ranks))) throw new TypeError();
    return plans;
  } catch {
    throw new Error("The installed plans cannot be read: expected what `search --network --json` printed.");
  }
}

// A plan that no longer fits the network is refused, and the others are still checked.
async function checkEach(form, question) {
  const plans = installedPlans(question.source);
  const { unserved } = JSON.parse(question.source);
  const lack = unserved?.length ? ` This is a partial answer, with no plan from ${[unserved].flat().join(", ")}.` : "";
  const refusals = [];
  for (const plan of plans) {
    try {
      if (!(await save(form, "checks", JSON.stringify({ ...question, ...plan })))) return;
    } catch (error) {
      if (!(error instanceof Refused)) throw error;
      refusals.push(`From ${plan.ranks?.[0]}: ${error.message}`);
    }
  }
  if (refusals.length) throw new Error(`${refusals.length} of ${plans.length} plans cannot be checked.${lack}\n${refusals.join("\n")}`);
  if (form.isConnected) tell(`${plans.length} checks are saved, and listed below.${lack}`);
}

const EITHER = "Open either a workbook or a network file.";

function oneGroup({ workbook, mapping, network, faults, max_delay, group, signed }) {
  if (workbook.name) throw new Error(EITHER);
  if (mapping.name) throw new Error(`${mapping.name} is open as a mapping file, but only a workbook has one.`);
  if (!faults.trim()) throw new Error("Fill in the fault models that the network must survive, such as byzantine:1.");
  const name = group.trim() || "The group";
  return { label: name, groups: [{ name, network, faults: faultModels({ faults }), max_delay: optional(max_delay), signed: Boolean(signed) }] };
}

// An earlier study's page keeps what that study was sent, for as long as no other workbook is opened.
async function wholeInventory({ workbook, mapping, faults, max_delay, group, signed }, form) {
  const kept = JSON.parse(find("[data-kept]", form)?.dataset.kept ?? "null");
  if (!workbook.name && !kept) throw new Error(EITHER);
  if (faults.trim() || max_delay || group.trim()) {
    find("[data-network]", form).open = true;
    throw new Error("A workbook gives its own groups, faults and limits. Clear the fields of the network file, and ask for others under “What if”, as in “survive 2 crash; within 5 ms”.");
  }
  const subject = workbook.name ? { label: workbook.name.slice(-200), workbook: await workbookIn(workbook) } : kept;
  if (mapping.name) subject.mapping = await mappingIn(mapping);
  if (!subject.groups) return { ...subject, signed: Boolean(signed) };
  const isAsItWas = Boolean(signed) === form.elements.signed.defaultChecked;
  return isAsItWas ? subject : { ...subject, groups: subject.groups.map((one) => ({ ...one, signed: Boolean(signed) })) };
}

const forms = {
  signIn: ({ token }) => signIn(token),
  key: ({ key }) => {
    if (!/^\w{1,64}$/.test(key.trim())) throw new Error(`"${key}" is not a key: expected the letters and digits that one starts with.`);
    location.hash = `#/keys/${key.trim()}`;
  },
  filter: (values, form) => {
    const tidy = { ...values, n: values.n && String(Number(values.n)), text: values.text.trim() };
    location.hash = `#/${form.dataset.page}?${new URLSearchParams(Object.entries(tidy).filter(([, value]) => value))}`;
  },
  check: ({ source, n, fault, network, ranks }, form) => {
    const plan = { source, fault: fault.split(/\s+or\s+/), network, ranks: ranks.match(/[^\s,]+/g) ?? undefined };
    if (ranks.trim() && !network.trim()) throw new Error("Ranks name the nodes of a network: add its file, or clear the ranks.");
    if (source.trim().startsWith("{")) {
      if (!network.trim()) throw new Error("This is a saved answer: add its network file under “A plan on a network”.");
      if (ranks.trim()) throw new Error("The plans of a saved answer have their own ranks: clear the ranks.");
      return checkEach(form, plan);
    }
    return create(form, "checks", JSON.stringify(network.trim() ? plan : { source, n: Number(n), fault }));
  },
  plans: (values, form) => {
    const limits = ["budget", "max_delay", "max_sends", "seconds"].map((name) => [name, optional(values[name])]);
    const question = {
      network: values.network,
      faults: faultModels(values),
      ...Object.fromEntries(limits),
      origins: values.origins.match(/[^\s,]+/g) ?? [],
      installed: installedPlans(values.installed),
      ...steering(values),
      first: "first" in values,
      signed: "signed" in values || undefined,
      label: values.label,
    };
    return create(form, "requests", withSeed(JSON.stringify(question), values.seed));
  },
  study: async (values, form) => {
    const what_ifs = values.what_ifs.split("\n").filter((line) => line.trim());
    const subject = values.network.trim() ? oneGroup(values) : await wholeInventory(values, form);
    return create(form, "studies", JSON.stringify({ ...subject, what_ifs, seconds: optional(values.seconds) }));
  },
  request: (values, form) => {
    const question = {
      n: Number(values.n),
      faults: faultModels(values),
      budget: Number(values.budget),
      max_steps: optional(values.max_steps),
      ...steering(values),
      seconds: optional(values.seconds),
      first: "first" in values,
      signed: "signed" in values || undefined,
      label: values.label,
    };
    return create(form, "requests", withSeed(JSON.stringify(question), values.seed));
  },
};

document.addEventListener("submit", async (event) => {
  event.preventDefault();
  const form = event.target;
  const message = find("[data-error]", form);
  const isOnPage = page.contains(form);
  try {
    if (form.reading) await form.reading;
    if (message) say(message, null);
    await forms[form.dataset.form](Object.fromEntries(new FormData(form)), form);
    if (!isOnPage) form.reset();
  } catch (error) {
    if (message?.isConnected) {
      say(message, error.message);
      message.scrollIntoView({ block: "nearest" });
    } else if (!message || (error instanceof Refused && sessionStorage.token)) tell(error.message);
  }
});

// A browser's own reader takes every file for UTF-8, and Windows often saves UTF-16.
async function textOf(file) {
  const bytes = new Uint8Array(await file.slice(0, MAX_BODY).arrayBuffer());
  const encoding = { "255,254": "utf-16le", "254,255": "utf-16be" }[bytes.slice(0, 2).join()] ?? "utf-8";
  return new TextDecoder(encoding).decode(bytes);
}

const hasChanged = (file) => () => Promise.reject(new Error(`${file.name} has changed. Choose it again.`));

async function workbookIn(file) {
  const bytes = await file.slice(0, MAX_BODY).arrayBuffer().catch(hasChanged(file));
  if (!file.size) throw new Error(`${file.name} is empty.`);
  if (/\.toml$/i.test(file.name)) throw new Error(`${file.name} is no workbook. Open a network file under “One group from a network file”.`);
  if (file.size > MAX_BODY * 0.7) throw new Error(`${file.name} is too large to send: use the command “rbfoundry study”.`);
  return btoa(Array.from(new Uint8Array(bytes), (byte) => String.fromCharCode(byte)).join(""));
}

async function mappingIn(file) {
  return requireText(file, await textOf(file).catch(hasChanged(file)), "a mapping file");
}

function requireText(file, text, expected) {
  if (text.includes("\0")) throw new Refused(`${file.name} is not text: expected ${expected}.`);
  return text;
}

// The picker is emptied, since a browser says nothing when the file that it holds is chosen again.
async function readChosen(picker) {
  const files = [...picker.files];
  const { elements } = picker.form;
  const field = elements[picker.dataset.fills ?? "offered"];
  const message = find("[data-error]", picker.form);
  picker.value = field.value = "";
  say(message, null);
  try {
    const read = await Promise.all(files.map(async (file) => ({ name: file.name.slice(-200), source: await textOf(file) })));
    const expected = field.name === "network" ? "a network file, in TOML" : "a text file";
    field.value = picker.multiple ? JSON.stringify(read) : requireText(files[0], read[0].source, expected);
    if (picker.multiple) elements.offer.checked = true;
  } catch (error) {
    say(message, error instanceof Refused ? error.message : "A file could not be read. Choose it again.");
  }
}

document.addEventListener("input", async ({ target, target: { form } }) => {
  if (target.files?.length && !target.name) await (form.reading = readChosen(target));
  if (form.dataset.draft) saveDraft(form);
  showRelevant(form);
});

document.addEventListener("click", ({ target }) => {
  if (target.id === "sign-out") {
    sessionStorage.clear();
    signOut();
  }
  if (target.dataset.step) step(target.dataset.step);
  if (target.dataset.cancel) cancel(target.dataset.cancel);
  if ("afresh" in target.dataset) sessionStorage.removeItem(`draft ${target.hash.slice("#/".length)}`);
});

// A refresh between pressing and releasing a button would swallow the click, so pressing holds refreshes back.
document.addEventListener("pointerdown", () => {
  const released = new Promise((resolve) => addEventListener("pointerup", () => setTimeout(resolve), { once: true }));
  pressing = Promise.race([released, sleep(RETRY_MS)]);
});

document.addEventListener("keydown", ({ key, target }) => {
  const direction = { ArrowLeft: "back", ArrowRight: "next" }[key];
  if (direction && find("[data-stepper]") && !target.matches("input")) step(direction);
});

// A link from `rbfoundry console` holds the token after the #, which a browser never sends.
// Any other path than / stands for the page of that name.
function start() {
  if (location.pathname !== "/") history.replaceState(null, "", `/${location.hash || `#${location.pathname}${location.search}`}`);
  const linked = /^#token=(.+)$/.exec(location.hash);
  if (linked) history.replaceState(null, "", "#/requests");
  const token = linked ? new URLSearchParams(`token=${linked[1]}`).get("token") : sessionStorage.token;
  if (!token) return signOut();
  signIn(token).catch((error) => {
    if (isSignedIn) return; // by a later link
    find("#sign-in").hidden = false;
    say(find("#sign-in [data-error]"), error.message);
  });
}

addEventListener("hashchange", () => {
  if (location.hash.startsWith("#token=")) return start();
  if (unsure().every((one) => one.isLookedUp)) tell(null);
  showPage();
});
setInterval(countAlarms, ALARM_REFRESH_MS);
start();

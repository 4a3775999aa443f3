import { hasKey, Refusal, survey } from "./api.js";
import { showCalls } from "./calls.js";
import { byId, el, show } from "./dom.js";
import { showGroups } from "./groups.js";
import { showOverview } from "./overview.js";
import { currentPage } from "./pages.js";
import { askForKey, isAsking } from "./signin.js";
import { loadTables } from "./tables.js";
import { loadReads } from "./tracer.js";

const PAUSE_MS = 800;

/** A survey takes 200 ms. One that takes this long is still awaited, but the last no longer counts as live. */
const LATE_MS = 1500;

const page = byId("console", HTMLElement);

/** The applications' versions when their reads were last listed. */
let listed = "";

/** The same for their tables. */
let tabled = "";

async function refresh() {
  const late = setTimeout(showTrouble, LATE_MS);
  const cluster = await survey(currentPage() === "calls").finally(() => clearTimeout(late));
  const applications = Object.entries(cluster.applications).map(([name, version]) => `${name} ${version.slice(0, 8)}`);
  show("applications", ...applications.map((application) => el("span", "chip", application)));
  show("connection", el("span", "dot good", `Live, from ${cluster.node}`));
  showOverview(cluster);
  showGroups(cluster);
  showCalls(cluster);
  page.hidden = isAsking();
  page.classList.remove("stale");
  if (listed !== applications.join()) {
    await loadReads();
    listed = applications.join();
  }
  if (currentPage() === "tables" && tabled !== listed) {
    await loadTables();
    tabled = listed;
  }
}

function showTrouble(reason = "This node does not answer") {
  show("connection", el("span", "dot bad", reason));
  page.classList.add("stale");
}

for (;;) {
  try {
    // A tab that nobody can see costs the cluster nothing.
    if (!document.hidden) await refresh();
  } catch (error) {
    if (error instanceof Refusal && error.code === "unauthorized") {
      show("key-problem", hasKey() ? error.message : "");
      await askForKey();
      continue;
    }
    showTrouble(error instanceof Refusal ? error.message : undefined);
  }
  await new Promise((resolve) => setTimeout(resolve, PAUSE_MS));
}

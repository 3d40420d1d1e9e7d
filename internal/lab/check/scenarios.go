package check

import (
	"fmt"
	"strings"

	"github.com/shoal-fs/shoal/internal/lab/check/history"
	"github.com/shoal-fs/shoal/internal/lab/check/workload"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
)

const (
	all           = "all"
	watch         = "watch"
	hardCasesName = "hard-cases"
)

// scenario is one way to make faults. Its trial runs under load, and starts on a settled cluster.
type scenario struct {
	name, about   string
	trials        int // zero for one that runs for a time
	trial         func(r *rig, number int)
	needsMount    bool
	needsRoot     bool
	immutable     bool                                                    // the load also publishes immutable files and trees, which needs the bucket
	needsPrevious bool                                                    // the program of the previous release
	tune          func(*settings, *devcluster.Options, *workload.Options) // may be nil
}

var scenarios = []scenario{
	{name: "chaos", about: "random faults of every kind while the cluster grows and shrinks", trial: chaos},
	{name: "snapshots", about: "chaos, while snapshots are taken, judged, compared, read again and deleted", trial: snapshots},
	{name: "gray", about: "machines half work, while the cluster grows and shrinks: large packets are lost, links flap, disks and processes stall", trial: gray},
	{name: "soak", about: "render night through faults, resizing and a throttled bucket, with no growth in what processes hold", trial: soak, tune: tuneSoak},
	{name: "stale-owner", about: "an owner is paused for 20 s, and wakes with requests in its sockets", trials: 4, trial: staleOwner},
	failover("node-kill", "a node is killed", devcluster.Kill, (*rig).nthNode),
	failover("node-pause", "a node is paused", devcluster.Pause, (*rig).nthNode),
	failover("node-cut", "a node is cut off", devcluster.Cut, (*rig).nthNode),
	failover("zone-kill", "a zone is killed", devcluster.Kill, (*rig).nthZone),
	failover("zone-pause", "a zone is paused", devcluster.Pause, (*rig).nthZone),
	failover("zone-cut", "a zone is cut off", devcluster.Cut, (*rig).nthZone),
	{name: "replica", about: "a slow, killed, paused or cut off replica stalls no other owner", trials: 8, trial: badReplica},
	{name: "disaster", about: "a zone is destroyed, the rest killed mid-flush, and all caches deleted", trials: 3, trial: disaster},
	{name: "empty-disk", about: "a node returns with an empty disk, every other time with a zone cut off", trials: 4, trial: emptyDisk},
	{name: "old-disk", about: "the same with an old copy of its disk", trials: 4, trial: oldDisk},
	{name: "full-journal", about: "a burst fills the journals, and then a zone is destroyed and the rest killed", trials: 2, trial: fullJournal},
	{name: "bad-bucket", about: "the tree is restored from a bucket that loses replies and damages bodies", trials: 2, trial: badBucket},
	{name: hardCasesName, about: "a burst fills the journals, a heavy node drains while two crash, and an owner wakes during scale-out", trials: 2, trial: hardCases},
	mountFault("mount-pause", "a mount is paused", devcluster.Pause),
	mountFault("mount-cut", "a mount is cut off", devcluster.Cut),
	mountFault("mount-kill", "a mount is killed", devcluster.Kill),
	{
		name: "immutable", about: "immutable files and trees are republished while mounts are paused, cut off and crashed, and nodes are killed",
		trials: 3, trial: republishImmutable, needsMount: true, immutable: true,
	},
	{name: "remounts", about: "render night while the mounts' serving processes are crashed and restarted in turn", trial: remounts, tune: tuneRemounts, needsMount: true},
	{
		name: everyWayName, about: "every way to read or map a file, by every kind of caller, while mounts and nodes fail and the cluster scales; needs root",
		trial: everyWay, tune: tuneEveryWay, needsMount: true, needsRoot: true,
	},
	{
		name: "save-on-close", about: "mounts with that option write in bursts through every fault of the servers, and through crashes and restarts of their own",
		trial: saveOnClose, tune: tuneSaveOnClose, needsMount: true,
	},
	{name: "killed-jobs", about: "jobs are killed on a mount that is cut off, and their changes never land on their reruns' frames", trials: 4, trial: killedJobs, needsMount: true},
	upgradeScenario("upgrade", "an upgrade, a way back and a second upgrade, with kills, a resize, and an old node that wakes after finalizing", (*upgrade).faultsAlone),
	upgradeScenario("upgrade-night", "the same under render night", (*upgrade).faultyNight),
	upgradeScenario("upgrade-calm", "the same under render night with no faults, and no call takes over 1 s", (*upgrade).calmNight),
	{name: watch, about: "load on a given cluster, whose faults somebody else makes", trial: watchGiven},
}

func watchGiven(r *rig, _ int) {
	if r.excused > 0 {
		owed := r.run.Excuse(history.Everyone, "--excuse")
		r.sleep(r.excused)
		owed()
	}
	r.sleep(r.duration - r.excused)
}

func catalogue() string {
	var text strings.Builder
	for _, s := range scenarios {
		fmt.Fprintf(&text, "  %-13s %s", s.name, s.about)
		if s.trials > 0 {
			fmt.Fprintf(&text, " (%d trials)", s.trials)
		}
		text.WriteByte('\n')
	}
	fmt.Fprintf(&text, "  %-13s each of them but %s", all, watch)
	return text.String()
}

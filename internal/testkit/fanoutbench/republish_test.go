// Package fanoutbench_test measures a file that thousands of real clients hold, on a local cluster of processes.
package fanoutbench_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/shoal-fs/shoal/client"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/lab/devcluster"
	"github.com/shoal-fs/shoal/internal/lab/devcluster/tether"
)

var (
	program   = flag.String("shoal", "", "the program that the nodes run, if not a build of this tree")
	holders   = flag.Int("holders", 1000, "how many clients hold the file")
	nodeCount = flag.Int("nodes", 6, "how many nodes")
	nodeCores = flag.Int("cores", 2, "how many processors each node has to itself; the clients share the rest")
	profiles  = flag.String("profiles", "", "a folder for the nodes' CPU profiles")
)

const (
	texture = "textures/hot"
	ready   = "textures/ready" // looked up first, so that the first read of the texture is one request
	// foldersPerNode makes it likely that every client has leases on every node, as on a farm.
	foldersPerNode = 5
	// calm is longer than the gap between changes that makes a key hot.
	calm = 1100 * time.Millisecond
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

// BenchmarkRepublish renames a new file over one that every client holds. Then all of them look it up again at once,
// and check that they get the new one. Run it with -benchtime 10x.
func BenchmarkRepublish(b *testing.B) {
	cluster, nodes := startCluster(b)
	options := client.Options{Addrs: cluster.Addrs(), CredentialFile: cluster.CredentialFile(creds.Client), CacheBytes: 1 << 20}
	artist := must(client.Dial(b.Context(), options))
	defer artist.Close()
	// A chain, since a client lists a folder in which it looks up many names, and so opens a second connection.
	folders := []string{"folder"}
	for len(folders) < foldersPerNode**nodeCount {
		folders = append(folders, folders[len(folders)-1]+"/folder")
	}
	check(artist.MkdirAll(folders[len(folders)-1], 0o755))
	check(artist.Mkdir(filepath.Dir(texture), 0o755))
	check(artist.WriteFile(texture, nil, 0o644))
	check(artist.WriteFile(ready, nil, 0o644))
	loads := startLoads(b, options, folders)
	var clients []int
	for _, l := range loads {
		clients = append(clients, l.pid)
	}

	samples := map[string][]time.Duration{}
	measure := func(name string, step func()) {
		nodesBefore, clientsBefore, began := cpuTimes(nodes), cpuTimes(clients), time.Now()
		step()
		took, used := time.Since(began), since(nodesBefore, nodes)
		for unit, value := range map[string]time.Duration{
			"": took, "-owner-cpu": slices.Max(used), "-nodes-cpu": sum(used), "-clients-cpu": sum(since(clientsBefore, clients)),
		} {
			samples[name+unit] = append(samples[name+unit], value)
		}
	}
	samples["first-read"] = []time.Duration{loads.look(order{Name: texture, InTurn: true})}
	time.Sleep(2 * calm)
	profiled := profile(b, cluster)
	for size := int64(1); b.Loop(); size++ {
		check(artist.WriteFile(texture+".new", make([]byte, size), 0o644))
		measure("calm", func() { time.Sleep(calm) })
		measure("rename", func() { check(artist.Rename(texture+".new", texture)) })
		measure("reread", func() { loads.look(order{Name: texture, Size: size}) })
	}
	profiled()
	delete(samples, "calm")
	for name, times := range samples {
		slices.Sort(times)
		b.ReportMetric(milliseconds(times[len(times)/2]), name+"-ms")
	}
	b.ReportMetric(milliseconds(slices.Max(samples["rename"])), "rename-worst-ms")
	b.ReportMetric(0, "ns/op")
}

// startCluster returns the nodes' process ids too.
func startCluster(b *testing.B) (cluster *devcluster.Cluster, nodes []int) {
	if *nodeCount**nodeCores >= runtime.NumCPU() {
		b.Fatalf("%d nodes of %d processors leave none of %d for the clients", *nodeCount, *nodeCores, runtime.NumCPU())
	}
	binary := *program
	if binary == "" {
		binary = filepath.Join(b.TempDir(), "shoal")
		must(exec.CommandContext(b.Context(), "go", "build", "-o", binary, "github.com/shoal-fs/shoal/cmd/shoal").Output())
	}
	b.Setenv("GOMAXPROCS", strconv.Itoa(*nodeCores))
	cluster = must(devcluster.Up(b.Context(), devcluster.Options{Dir: b.TempDir(), Binary: binary, Nodes: *nodeCount, DieWithCaller: true}))
	b.Cleanup(func() { check(cluster.Abort()) })
	for i := range *nodeCount {
		t := must(tether.Open(filepath.Join(cluster.Dir(), "run", fmt.Sprint("n", i, ".tether"))))
		nodes = append(nodes, must(t.PID()))
		t.Close()
		pin(nodes[i], i**nodeCores, (i+1)**nodeCores)
	}
	return cluster, nodes
}

// pin keeps a process to the processors from first up to end.
func pin(pid, first, end int) {
	var set unix.CPUSet
	for cpu := first; cpu < end; cpu++ {
		set.Set(cpu)
	}
	for _, thread := range must(os.ReadDir(fmt.Sprint("/proc/", pid, "/task"))) {
		check(unix.SchedSetaffinity(must(strconv.Atoi(thread.Name())), &set))
	}
}

func profile(b *testing.B, cluster *devcluster.Cluster) (wait func()) {
	var taking sync.WaitGroup
	for i := 0; i < *nodeCount && *profiles != ""; i++ {
		name := fmt.Sprint("n", i)
		taking.Go(func() {
			check(os.WriteFile(filepath.Join(*profiles, name), must(cluster.Profile(b.Context(), name, "cpu", 10*time.Second)), 0o644))
		})
	}
	return taking.Wait
}

func cpuTimes(pids []int) (times []time.Duration) {
	for _, pid := range pids {
		var used unix.Timespec
		check(unix.ClockGettime(int32(^pid<<3|2), &used)) // what clock_getcpuclockid returns
		times = append(times, time.Duration(used.Nano()))
	}
	return times
}

func since(before []time.Duration, pids []int) []time.Duration {
	times := cpuTimes(pids)
	for i := range times {
		times[i] -= before[i]
	}
	return times
}

func sum(times []time.Duration) (total time.Duration) {
	for _, t := range times {
		total += t
	}
	return total
}

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }

package usage

import (
	"context"
	"errors"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// The names of the machine's counters. Those that end in a space are followed by a device or a program.
const (
	cpuBusy     = "cpu busy"
	cpuStolen   = "cpu stolen"
	cpuOf       = "cpu of "
	bytesSent   = "sent by "
	bytesTaken  = "received by "
	packetsSent = "packets sent by "
	diskBusy    = "disk busy "
	diskWritten = "disk written "
	diskRead    = "disk read "
)

const (
	sectorSize = 512
	scrapeWait = 5 * time.Second
)

func (r reading) readMachine() error {
	proc, procErr := procfs.NewDefaultFS()
	blocks, blocksErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, blocksErr); err != nil {
		return err
	}
	stat, statErr := proc.Stat()
	cpu := stat.CPUTotal
	r[counter{name: cpuBusy}] = cpu.User + cpu.Nice + cpu.System + cpu.IRQ + cpu.SoftIRQ
	r[counter{name: cpuStolen}] = cpu.Steal
	links, linksErr := proc.NetDev()
	for name, link := range links {
		r[counter{name: bytesSent + name}] = float64(link.TxBytes)
		r[counter{name: bytesTaken + name}] = float64(link.RxBytes)
		r[counter{name: packetsSent + name}] = float64(link.TxPackets)
	}
	disks, disksErr := blocks.ProcDiskstats()
	for _, disk := range disks {
		r[counter{name: diskBusy + disk.DeviceName}] = float64(disk.IOsTotalTicks) / 1000
		r[counter{name: diskWritten + disk.DeviceName}] = float64(disk.WriteSectors * sectorSize)
		r[counter{name: diskRead + disk.DeviceName}] = float64(disk.ReadSectors * sectorSize)
	}
	processes, processesErr := proc.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.CPUTime() > 0 && process.PID != os.Getpid() { // It may have just ended.
			args, _ := process.CmdLine()
			r[counter{strconv.Itoa(process.PID), cpuOf + program(args)}] = stat.CPUTime()
		}
	}
	return errors.Join(statErr, linksErr, disksErr, processesErr)
}

// program names a process by its Shoal command, or as some other.
func program(args []string) string {
	for _, arg := range args[:min(len(args), 3)] {
		if slices.Contains([]string{"node", "mount", "bench", "store", "spread"}, arg) {
			return arg
		}
	}
	return "others"
}

// readMetrics adds Shoal's own counters, and returns the shards of each node.
func (r reading) readMetrics(ctx context.Context, addrs []string) map[string]int {
	ctx, cancel := context.WithTimeout(ctx, scrapeWait)
	defer cancel()
	pages := make([]model.Vector, len(addrs))
	var all sync.WaitGroup
	for i, addr := range addrs {
		all.Go(func() { pages[i], _ = scrape(ctx, addr) }) // Nodes come and go, and a late one is counted next time.
	}
	all.Wait()
	shards := map[string]int{}
	for i, page := range pages {
		for _, figure := range page {
			name := string(figure.Metric[model.MetricNameLabel])
			if name == "shoal_node_shards_serving" {
				shards[addrs[i]] = int(figure.Value)
			} else if strings.HasPrefix(name, "shoal_") && (strings.HasSuffix(name, "_total") || strings.Contains(name, "_call_seconds_")) {
				r[counter{addrs[i], figure.Metric.String()}] = float64(figure.Value)
			}
		}
	}
	return shards
}

func scrape(ctx context.Context, addr string) (page model.Vector, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+addr+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	request.Header.Set("Accept-Encoding", "identity")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	if err != nil {
		return nil, err
	}
	for _, family := range families {
		figures, err := expfmt.ExtractSamples(&expfmt.DecodeOptions{}, family)
		if err != nil {
			return nil, err
		}
		page = append(page, figures...)
	}
	return page, nil
}

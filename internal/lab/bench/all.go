package bench

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/shoal-fs/shoal/internal/lab/bench/micro"
)

// What has just been written has a fifth of a full cache, and a zone has two nodes.
const cachePerStream, leastCacheDisk = 4, 256 << 20

func allCommand() *cobra.Command {
	command, f := loadsCommand("all", "Run the workloads that are compared with other file systems, into one table", micro.All()...)
	command.Example = `  shoal bench all --name new
  shoal bench all --mount /mnt/a,/mnt/b --sync --name moosefs
  shoal bench all --rows write,write-16,loads`
	flags := command.Flags()
	f.registerFloor(flags)
	// These keep the whole table to a few minutes, and a few gigabytes.
	f.options.Duration, f.options.Bytes = 3*time.Second, 512<<20
	for _, name := range []string{"duration", "bytes"} {
		flags.Lookup(name).DefValue = flags.Lookup(name).Value.String()
	}
	rows := flags.StringSlice("rows", nil, "run only the rows or groups with these `names`: "+rowNames())
	name := flags.String("name", "run", "save the figures as `NAME`-1.json, or with the next number that is free")
	command.MarkFlagsMutuallyExclusive("name", "json")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		command.SilenceUsage = true
		// A peer reads from its own disks. With smaller caches, first-read would time the stand-in for the bucket.
		f.site.cluster.CacheDisk = max(cachePerStream*f.options.Bytes, leastCacheDisk)
		if len(*rows) > 0 {
			f.workloads, err = chooseRows(*rows)
		}
		if !flags.Changed("json") {
			f.json = nextRunFile(*name)
		}
		return err
	}
	return command
}

// rowNames lists the groups, and then the rows.
func rowNames() string {
	var groups, rows []string
	for _, w := range micro.All() {
		if rows = append(rows, w.Name); w.Group != "" && !slices.Contains(groups, string(w.Group)) {
			groups = append(groups, string(w.Group))
		}
	}
	return strings.Join(append(groups, rows...), ", ")
}

// chooseRows keeps the table's order.
func chooseRows(names []string) ([]micro.Workload, error) {
	isNamed := func(w micro.Workload, name string) bool {
		return name == w.Name || name != "" && name == string(w.Group)
	}
	for _, name := range names {
		if !slices.ContainsFunc(micro.All(), func(w micro.Workload) bool { return isNamed(w, name) }) {
			return nil, fmt.Errorf("--rows: there is no row %q; choose from %s", name, rowNames())
		}
	}
	return slices.DeleteFunc(micro.All(), func(w micro.Workload) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return isNamed(w, name) })
	}), nil
}

// nextRunFile returns the first numbered file that does not exist. Any other trouble with it shows in checkOutputs.
func nextRunFile(system string) string {
	for number := 1; ; number++ {
		file := fmt.Sprintf("%s-%d.json", system, number)
		if _, err := os.Lstat(file); err != nil {
			return file
		}
	}
}

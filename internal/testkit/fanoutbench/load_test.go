package fanoutbench_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/shoal-fs/shoal/client"
)

const (
	// filesPerLoad keeps a load process under a limit of 20,000 open files.
	filesPerLoad = 18_000
	dialsAtOnce  = 8
	loadArgument = "load"
)

// crew is the first thing that a load process is told.
type crew struct {
	Options client.Options
	Clients int
	Folders []string // in each of which each client keeps a lease of its own in use
}

// order has each client look up a file, which must have the size. The answer is the mean time that they took.
type order struct {
	Name   string
	Size   int64
	InTurn bool // one client of a process at a time
}

type load struct {
	pid     int
	orders  *json.Encoder
	answers *json.Decoder
}

type loads []load

func startLoads(b *testing.B, options client.Options, folders []string) (started loads) {
	first, end := *nodeCount**nodeCores, runtime.NumCPU()
	count := min(*holders, max((end-first)/2, 1+*holders**nodeCount/filesPerLoad))
	for i := range count {
		command := exec.CommandContext(b.Context(), must(os.Executable()), loadArgument)
		command.Env, command.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
		l := load{orders: json.NewEncoder(must(command.StdinPipe())), answers: json.NewDecoder(must(command.StdoutPipe()))}
		check(command.Start())
		b.Cleanup(func() { _ = command.Wait() }) // it has been killed
		l.pid = command.Process.Pid
		pin(l.pid, first, end)
		check(l.orders.Encode(crew{options, (*holders + i) / count, folders}))
		started = append(started, l)
	}
	started.look(order{Name: ready})
	return started
}

func (all loads) look(o order) (mean time.Duration) {
	for _, l := range all {
		check(l.orders.Encode(o))
	}
	for _, l := range all {
		var took time.Duration
		check(l.answers.Decode(&took))
		mean += took / time.Duration(len(all))
	}
	return mean
}

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == loadArgument {
		runLoad(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout))
		return
	}
	m.Run()
}

// dial returns a client that keeps its leases in use for as long as the process runs.
func (c *crew) dial(number int) (*client.FS, error) {
	fs, err := client.Dial(context.Background(), c.Options)
	if err != nil {
		return nil, err
	}
	use := func() {
		for _, folder := range c.Folders {
			if _, err := fs.Stat(fmt.Sprint(folder, "/", os.Getpid(), "-", number)); !errors.Is(err, os.ErrNotExist) {
				panic(err)
			}
		}
	}
	use()
	go func() {
		for range time.Tick(10 * time.Second) {
			use()
		}
	}()
	return fs, nil
}

func runLoad(orders *json.Decoder, answers *json.Encoder) {
	var c crew
	check(orders.Decode(&c))
	clients := make([]*client.FS, c.Clients)
	var dialing errgroup.Group
	dialing.SetLimit(dialsAtOnce)
	for i := range clients {
		dialing.Go(func() (err error) {
			clients[i], err = c.dial(i)
			return err
		})
	}
	check(dialing.Wait())
	for {
		var o order
		if orders.Decode(&o) != nil {
			return
		}
		times := make([]time.Duration, len(clients))
		var looking sync.WaitGroup
		for i, fs := range clients {
			looking.Go(func() {
				began := time.Now()
				if size := must(fs.Stat(o.Name)).Size(); size != o.Size {
					panic(fmt.Sprintf("a stale read: %s has size %d, not %d", o.Name, size, o.Size))
				}
				times[i] = time.Since(began)
			})
			if o.InTurn {
				looking.Wait()
			}
		}
		looking.Wait()
		check(answers.Encode(sum(times) / time.Duration(len(times))))
	}
}

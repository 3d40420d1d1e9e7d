package mount_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/hosts"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/volume"
)

// silencerFor is the file whose presence silences the name servers of a kept mount's next process.
func silencerFor(dir string) string { return dir + ".silent" }

func obeySilencer(dir string) {
	if _, err := os.Stat(silencerFor(dir)); err == nil {
		hosts.Process.LookUp = func(context.Context, string) ([]string, error) {
			time.Sleep(20 * time.Second)
			return nil, os.ErrDeadlineExceeded
		}
	}
}

// listening is a network whose listener is there already, so that its port can be advertised.
type listening struct {
	wire.TCP
	listener net.Listener
}

func (l listening) Listen(string) (net.Listener, error) { return l.listener, nil }

// startNamedNodes returns the address of a cluster whose nodes advertise a name, and the file of a client's credential.
func startNamedNodes(t *testing.T) (addr, credentialFile string) {
	store := bucket.NewMemory(bucket.MemoryOptions{})
	of, err := creds.Load(cluster.CredentialFile(creds.Node))
	must(t, err)
	must(t, admin.Format(t.Context(), store, of.Cluster(), 2))
	for _, name := range []string{"a", "b", "c"} {
		listener, err := wire.TCP{}.Listen("127.0.0.1:0")
		must(t, err)
		_, port, err := net.SplitHostPort(listener.Addr().String())
		must(t, err)
		addr = net.JoinHostPort("localhost", port)
		n, err := node.Start(t.Context(), node.Options{
			Name: ident.NodeName(name), Zone: ident.Zone(name), Credential: of, Bucket: store, Advertise: addr, Network: listening{listener: listener},
			Journal: volume.Dir(t.TempDir()), JournalBytes: 128 << 20, Log: slog.New(slog.DiscardHandler),
		})
		must(t, err)
		t.Cleanup(n.Close)
	}
	return addr, cluster.CredentialFile(creds.Client)
}

func TestASuccessorNeedsNoNameServer(t *testing.T) {
	t.Parallel()
	startMount(t)
	addr, credentialFile := startNamedNodes(t)
	dir, err := os.MkdirTemp(scratch, "mnt-")
	must(t, err)
	self, err := os.Executable()
	must(t, errors.Join(err, os.Symlink(self, installedFor(dir))))
	command := childCommand(t, cluster, kept, dir, credentialFile, nil)
	command.Args[2] = addr
	m := launch(t, dir, command)
	m.awaitServer(t)
	must(t, os.WriteFile(silencerFor(dir), nil, 0o644))
	f := folder{t: t, mounted: m, root: dir}
	for i, replace := range []func(){func() {}, f.crash, f.restart, f.crash} {
		replace()
		made := make(chan error, 1)
		go func() { made <- os.Mkdir(filepath.Join(dir, fmt.Sprint(i)), 0o755) }()
		select {
		case err := <-made:
			must(t, err)
		case <-time.After(time.Minute):
			t.Fatalf("process %d of the mount does not reach the nodes", i)
		}
	}
}

package node_test

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/testkit/simdisk"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func credential(t *testing.T, cluster ident.Cluster, role creds.Role) *creds.Credential {
	authority, err := creds.NewAuthority(cluster)
	check(t, err)
	issued, err := authority.Issue(creds.Identity{Name: "test", Role: role})
	check(t, err)
	return issued
}

// soundOptions describes the first node of a newly formatted cluster.
func soundOptions(t *testing.T, cluster ident.Cluster) node.Options {
	b := bucket.NewMemory(bucket.MemoryOptions{})
	check(t, admin.Format(t.Context(), b, cluster, 4))
	random := ident.SeededRandom(uint64(cluster))
	return node.Options{
		Name: "n0", Zone: "a", Credential: credential(t, cluster, creds.Node), Bucket: b, Listen: "n0:7000",
		Journal: simdisk.New(random), JournalBytes: volume.MinLimit,
		Network: simnet.New(1).Host("n0"), Clock: clock.Virtual{}, Random: random, Log: slog.New(slog.DiscardHandler),
	}
}

func TestBadSettingsAreNamedAndSpoilNothing(t *testing.T) {
	for want, spoil := range map[string]func(*testing.T, *node.Options){
		"no name for a node": func(_ *testing.T, o *node.Options) { o.Name = "n 0" },
		"no name for a zone": func(_ *testing.T, o *node.Options) { o.Zone = "" },
		"needs one with the role": func(t *testing.T, o *node.Options) {
			o.Credential = credential(t, 7, creds.Client)
		},
		"credential is for cluster": func(t *testing.T, o *node.Options) { o.Credential = credential(t, 9, creds.Node) },
		"shoal format":              func(_ *testing.T, o *node.Options) { o.Bucket = bucket.NewMemory(bucket.MemoryOptions{}) },
		"bucket does not answer": func(_ *testing.T, o *node.Options) {
			o.Bucket = bucket.NewMemory(bucket.MemoryOptions{Down: true})
		},
		"advertise one of": func(_ *testing.T, o *node.Options) { o.Advertise = "0.0.0.0:7000" },
		ident.Cluster(9).String(): func(t *testing.T, o *node.Options) {
			other := soundOptions(t, 9)
			n, err := node.Start(t.Context(), other)
			check(t, err)
			n.Close()
			o.Journal = other.Journal
		},
	} {
		t.Run(want, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				sound := soundOptions(t, 7)
				spoilt := sound
				spoil(t, &spoilt)
				if _, err := node.Start(t.Context(), spoilt); !strings.Contains(cmp.Or(err, errors.New("")).Error(), want) {
					t.Fatalf("got %v", err)
				}
				n, err := node.Start(t.Context(), sound)
				check(t, err)
				if n.Close(); !errors.Is(n.Wait(), node.ErrClosed) {
					t.Errorf("Wait gave %v after Close", n.Wait())
				}
			})
		})
	}
}

func TestRestartWaitsForTheBucket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o := soundOptions(t, 7)
		n, err := node.Start(t.Context(), o)
		check(t, err)
		n.Close()

		b, began := o.Bucket.(*bucket.Memory), time.Now()
		b.SetOptions(bucket.MemoryOptions{Down: true})
		o.Listening = func(string) { time.AfterFunc(time.Minute, func() { b.SetOptions(bucket.MemoryOptions{}) }) }
		n, err = node.Start(t.Context(), o)
		check(t, err)
		defer n.Close()
		if time.Since(began) < time.Minute || len(n.Config().Nodes) != 1 {
			t.Errorf("joined after %v, with nodes %+v", time.Since(began), n.Config().Nodes)
		}
	})
}

func TestNodeWithAFailingDiskLeavesService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		first := soundOptions(t, 7)
		network := simnet.New(1)
		first.Network = network.Host("n0")
		disk := first.Journal.(*simdisk.Disk)
		n, err := node.Start(t.Context(), first)
		check(t, err)
		disk.Fail(syscall.EIO)
		for _, name := range []string{"n1", "n2"} { // with these, shards start and write to the disk
			o := first
			o.Name, o.Zone, o.Listen = ident.NodeName(name), ident.Zone(name), name+":7000"
			o.Network, o.Journal = network.Host(name), simdisk.New(o.Random)
			other, err := node.Start(t.Context(), o)
			check(t, err)
			defer other.Close()
		}
		if err := n.Wait(); !errors.Is(err, syscall.EIO) || !strings.Contains(err.Error(), "journal volume has failed") {
			t.Fatalf("the node ended with %v", err)
		}
	})
}

func TestLoneNodeSaysWhatToCheck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var log bytes.Buffer
		o := soundOptions(t, 7)
		o.Log = slog.New(slog.NewTextHandler(&log, nil))
		n, err := node.Start(t.Context(), o)
		check(t, err)
		time.Sleep(30 * time.Second)
		if n.Close(); strings.Count(log.String(), "can reach the advertised address") != 1 {
			t.Errorf("the log is:\n%s", &log)
		}
	})
}

func TestIncompatibleReleaseDoesNotJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, network := soundOptions(t, 7), simnet.New(1)
		o.Network = network.Host("n0")
		n, err := node.Start(t.Context(), o)
		check(t, err)
		n.Close()

		// In its place comes a node that greets with another version.
		listener := tls.NewListener(must(o.Network.Listen(o.Listen)), &tls.Config{Certificates: []tls.Certificate{o.Credential.Certificate()}})
		defer time.Sleep(time.Second) // until the end of the connection has arrived
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				_, _ = conn.Write([]byte("shoal\xff\x00\x00\x00\x00"))
				_, _ = io.Copy(io.Discard, conn)
			}
		}()
		o.Name, o.Zone, o.Listen, o.Network, o.Journal = "n1", "b", "n1:7000", network.Host("n1"), simdisk.New(o.Random)
		if _, err := node.Start(t.Context(), o); !strings.Contains(fmt.Sprint(err), "n0 runs an incompatible release") {
			t.Fatalf("got %v", err)
		}
		if nodes := must(admin.Config(t.Context(), o.Bucket)).Nodes; len(nodes) != 1 {
			t.Errorf("the nodes are %+v", nodes)
		}
	})
}

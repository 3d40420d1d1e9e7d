package node_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/shoal-fs/shoal/internal/base/clock"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/ops/salvage"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/node"
	"github.com/shoal-fs/shoal/internal/server/volume"
	"github.com/shoal-fs/shoal/internal/server/watermark"
	"github.com/shoal-fs/shoal/internal/testkit/simnet"
)

func (s *site) credential() *creds.Credential {
	return must(creds.Load(filepath.Join(s.dir, "node.pem")))
}

// expectRefusedStart gives node a this release, and finds the tree and the version of the journal folder as they were.
func (s *site) expectRefusedStart(within time.Duration) {
	s.Helper()
	ctx, cancel := context.WithTimeout(s.Context(), within)
	defer cancel()
	identity := filepath.Join(s.dir, "a", "identity")
	before, epoch := must(os.ReadFile(identity)), s.config().Epoch
	started, err := node.Start(ctx, node.Options{
		Name: "a", Zone: "a", Credential: s.credential(), Bucket: s.bucket, Listen: "a:1", Journal: volume.Dir(filepath.Join(s.dir, "a")),
		JournalBytes: volume.MinLimit, Network: s.net.Host("a"), Clock: clock.Virtual{}, Log: slog.New(slog.DiscardHandler),
	})
	if err == nil {
		started.Close()
	}
	if !errors.Is(err, level.ErrOutdated) || !bytes.Equal(before, must(os.ReadFile(identity))) || s.config().Epoch != epoch {
		s.Errorf("the start gives %v, and must leave the tree and the journal to the release that runs", err)
	}
}

// Node b still runs the tree's release, of which only the greeting is played here.
func TestARunningClusterOfAnEarlierReleaseIsLeftAlone(t *testing.T) {
	forEachStored(t, "0.[1-4].0-crashed", func(t *testing.T, path string) {
		s, version := unpackTree(t, path), filepath.Base(path)[2]-'0'
		s.net = simnet.New(1)
		listener := tls.NewListener(must(s.net.Host("b").Listen("b:1")), &tls.Config{Certificates: []tls.Certificate{s.credential().Certificate()}})
		defer listener.Close()
		go func() {
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				go func() {
					defer conn.Close()
					_, _ = conn.Write(append([]byte("shoal"), version, 0, 0, 0, 0))
					_, _ = io.Copy(io.Discard, conn)
				}()
			}
		}()
		s.expectRefusedStart(time.Second)

		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		operator := &admin.Cluster{Client: wire.NewClient(wire.ClientOptions{Network: s.net.Host("operator"), Credential: s.credential()}), Bucket: s.bucket}
		defer operator.Client.Close()
		_, looking := operator.Status(ctx)
		for _, err := range []error{looking, operator.Flush(ctx, nil), operator.Stop(ctx, nil)} {
			if !wire.OtherVersion(err) || !strings.Contains(err.Error(), level.ErrOutdated.Error()) || ctx.Err() != nil {
				t.Errorf("a command gives %v", err)
			}
		}
		if running, err := operator.AnyRunning(ctx); !running && err == nil {
			t.Error("a salvage would give up every journal")
		}
	})
}

func TestAnOldNodeThatOnlyTheBucketHearsKeepsATreeFromBeingRaised(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := unpackTree(t, "testdata/0.4.0-crashed.zip")
		s.net = simnet.New(1)
		c, random := s.config(), ident.SeededRandom(1)
		go func() {
			for clock.Sleep(t.Context(), watermark.Every) == nil {
				_ = watermark.Beat(t.Context(), s.bucket, c.Cluster, "b", c.NodeByName("b").Volume, random, false)
			}
		}()
		s.expectRefusedStart(10 * time.Second)
	})
}

// No file is touched, so each shard must enter the level by itself.
func TestEveryShardOfAnOldTreeIsRaised(t *testing.T) {
	for _, pattern := range []string{"0.[1-4].0-crashed", "0.[1-4].0-stopped", "*-finalizing"} {
		forEachStored(t, pattern, func(t *testing.T, path string) {
			s := unpackTree(t, path)
			for s.start(freshSeed); s.config().EnteringLevel(); {
				time.Sleep(time.Second)
			}
			s.stop()
			s.expectShardsAt(level.Current)
		})
	}
}

func (s *site) salvageAlone() {
	for _, name := range []string{"a", "b", "c"} {
		check(s.T, os.RemoveAll(filepath.Join(s.dir, name)))
	}
	o := salvage.Options{Bucket: s.bucket, Random: ident.SeededRandom(4), Cluster: s.credential().Cluster(), NodesEnded: true}
	check(s.T, must(o.Examine(s.Context())).Apply(s.Context()))
	if s.config().Outdated() {
		s.Error("an earlier release could start on what the salvage has stored")
	}
}

func TestAStoredTreeIsSalvagedWholeWithoutItsConfiguration(t *testing.T) {
	forEachStored(t, "*-stopped", func(t *testing.T, path string) {
		s := unpackTree(t, path)
		check(t, s.bucket.Delete(t.Context(), []string{config.Key}))
		s.salvageAlone()
		s.start(freshSeed)
		defer s.crash()
		s.checkListing()
		s.expectSound()
	})
}

func TestAStoredTreeIsSalvagedWithoutItsJournals(t *testing.T) {
	forEachStored(t, "*-crashed", func(t *testing.T, path string) {
		s := unpackTree(t, path)
		stopped := unpackTree(t, strings.Replace(path, "crashed", "stopped", 1))
		s.salvageAlone()
		s.start(freshSeed)
		defer s.crash()
		listing := s.listing()
		for line := range strings.Lines(string(must(os.ReadFile(filepath.Join(stopped.dir, "listing"))))) {
			if strings.HasPrefix(line, "flushed/") && !strings.Contains(listing, line) {
				t.Errorf("the bucket had %s", line)
			}
		}
	})
}

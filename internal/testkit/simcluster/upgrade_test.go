package simcluster_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/shoal-fs/shoal/internal/base/bucket"
	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/ident"
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/testkit/knownbug"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// expectLevel checks the version byte in the bucket, and what an operator and a client are told.
func (w *world) expectLevel(want level.Level) {
	w.Helper()
	object, _, err := w.Bucket.Get(w.ctx, config.Key, bucket.Range{})
	w.check(err)
	_, rest, _ := bytes.Cut(object, []byte("\n"))
	told, err := w.Admin().Level(w.ctx)
	w.check(err)
	if n := want.Number(); rest[0] != n || told.Number() != n || w.reader.Level().Number() != n {
		w.Fatalf("the configuration has version %d, an operator sees level %v and a client %v, want %v", rest[0], told, w.reader.Level(), want)
	}
}

func TestANewTreeHasTheCurrentLevel(t *testing.T) {
	simulate(t, 3, func(w *world) { w.expectLevel(level.Current) })
}

func TestFinalizingUnderLoad(t *testing.T) {
	simulateAt(t, level.Oldest, 3, func(w *world) {
		w.within(time.Second, "growing", func() { w.check(w.Scale(w.ctx, 4)) })
		w.expectLevel(level.Oldest)
		w.within(time.Second, "finalizing", func() { w.check(w.Finalize(w.ctx)) })
		w.expectLevel(level.Current)
		w.check(w.Finalize(w.ctx))
		w.audit()
	})
}

func TestFinalizingLater(t *testing.T) {
	simulateAt(t, level.Oldest, 3, func(w *world) {
		w.check(w.Admin().FinalizeAt(w.ctx, time.Now().Add(5*time.Second), nil))
		w.check(w.Admin().FinalizeAt(w.ctx, time.Time{}, nil))
		time.Sleep(10 * time.Second)
		w.expectLevel(level.Oldest)

		due := time.Now().Add(10 * time.Second)
		w.check(w.Admin().FinalizeAt(w.ctx, due, nil))
		w.Kill("n0") // the schedule outlasts a planner
		_, err := w.Await(w.ctx, func(s *admin.Status) bool { return s.Finalized })
		if w.check(err); time.Now().Before(due.Truncate(time.Second)) {
			w.Errorf("the upgrade was finalized %v early", time.Until(due))
		}
	})
}

// writeAsOldCommand stores an epoch without the fields that a release does not know.
func (w *world) writeAsOldCommand(release level.Level) {
	_, err := config.NewStore(w.Bucket, ident.SeededRandom(uint64(time.Now().UnixNano()))).Update(w.ctx, func(draft *config.Config) (bool, error) {
		if draft.FinalizeTo = 0; release == level.Oldest {
			draft.FinalizeAt = 0
			for i := range draft.Nodes {
				draft.Nodes[i].Knows = 0
			}
		}
		return true, nil
	})
	w.check(err)
}

// finalizesAfter schedules a finalizing, and reports whether that has happened in spite of something.
func finalizesAfter(t *testing.T, tree level.Level, meanwhile func(*world)) (finalized bool) {
	simulateAt(t, tree, 3, func(w *world) {
		w.check(w.Admin().FinalizeAt(w.ctx, time.Now().Add(20*time.Second), nil))
		time.Sleep(5 * time.Second)
		meanwhile(w)
		time.Sleep(20 * time.Second)
		stored, err := admin.Config(w.ctx, w.Bucket)
		w.check(err)
		finalized = stored.Level == level.Current
	})
	return finalized
}

func TestAnOldCommandCallsOffNoFinalizingOfTheOldestTree(t *testing.T) {
	for _, release := range []level.Level{level.Oldest, level.Four} {
		if !finalizesAfter(t, level.Oldest, func(w *world) { w.writeAsOldCommand(release) }) {
			t.Errorf("a command of level %v has called the finalizing off", release)
		}
	}
}

func TestACommandOfThePreviousReleaseCallsOffNoFinalizing(t *testing.T) {
	if !finalizesAfter(t, level.Four, func(w *world) { w.writeAsOldCommand(level.Four) }) {
		t.Error("the command has called the finalizing off")
	}
}

// The nodes have read the configuration without the schedule, and have yet to store it again.
func TestAnUndoHoldsJustAfterAnOldCommand(t *testing.T) {
	if finalizesAfter(t, level.Oldest, func(w *world) {
		mended := time.Now().Add(5 * time.Second)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.SetProxy(name, func(bodyBytes int) error {
				if bodyBytes > 0 && time.Now().Before(mended) {
					return bucket.ErrThrottled
				}
				return nil
			})
		}
		w.writeAsOldCommand(level.Oldest)
		time.Sleep(4 * time.Second)
		w.check(w.Admin().FinalizeAt(w.ctx, time.Time{}, nil))
	}) {
		t.Error("the undo has had no effect")
	}
}

func TestOldCommandsInARowCallOffNoFinalizing(t *testing.T) {
	knownbug.Open(t, "O128", "called the finalizing off")
	if !finalizesAfter(t, level.Oldest, func(w *world) {
		w.CutBucket(simcluster.AllNodes) // so that no node sees the first epoch
		w.writeAsOldCommand(level.Oldest)
		w.writeAsOldCommand(level.Oldest)
		w.HealBucket(simcluster.AllNodes)
	}) {
		t.Error("two commands have called the finalizing off")
	}
}

// A node or a command of the previous release would store such a configuration again without its new fields.
func TestNoNodeGivesThePreviousReleaseAFinalizedConfiguration(t *testing.T) {
	if oldCommandFetches(t) {
		t.Error("a node gives the configuration on a connection that has outlived the upgrade")
	}
	defer wire.RuleShutOutOld.Omit()()
	if !oldCommandFetches(t) {
		t.Error("the check passes without its rule")
	}
}

func oldCommandFetches(t *testing.T) (fetched bool) {
	simulateAt(t, level.Oldest, 3, func(w *world) {
		var conns []*tls.Conn
		for _, addr := range w.Addrs() {
			raw, err := w.Net.Host("old").Dial(w.ctx, addr)
			w.check(err)
			defer raw.Close()
			conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{w.Credential(creds.Admin).Certificate()}})
			_, err = io.WriteString(conn, "shoal\x03\x00\x00\x00\x00")
			w.check(err)
			greeting := w.read(conn, 10)
			w.read(conn, int(binary.LittleEndian.Uint16(greeting[8:])))
			if conns = append(conns, conn); !w.fetches(conn) {
				w.Fatalf("the node at %s refuses an old command too soon", addr)
			}
		}
		w.check(w.Admin().Finalize(w.ctx, nil))
		fetched = slices.ContainsFunc(conns, w.fetches)
	})
	return fetched
}

func (w *world) read(from io.Reader, size int) []byte {
	w.Helper()
	b := make([]byte, size)
	_, err := io.ReadFull(from, b)
	w.check(err)
	return b
}

// fetches asks for the configuration in the frames of version 3, and reports whether it is given.
func (w *world) fetches(conn *tls.Conn) bool {
	const request, reply, headerSize, sizeAt = 1, 2, 27, 11
	message, _ := new(control.Known).MarshalMsg(nil)
	header := make([]byte, headerSize)
	header[0], header[3], header[sizeAt] = request, 1, byte(len(message))
	binary.LittleEndian.PutUint16(header[1:], uint16(control.Fetch.ID))
	_, err := conn.Write(append(header, message...))
	w.check(err)
	header = w.read(conn, headerSize)
	body := w.read(conn, int(binary.LittleEndian.Uint32(header[sizeAt:])))
	if header[0] != reply && !bytes.Contains(body, []byte("has been finalized")) {
		w.Fatalf("a frame of kind %d has %q", header[0], body)
	}
	return header[0] == reply
}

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
	"github.com/shoal-fs/shoal/internal/base/level"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/ops/admin"
	"github.com/shoal-fs/shoal/internal/proto/config"
	"github.com/shoal-fs/shoal/internal/server/control"
	"github.com/shoal-fs/shoal/internal/testkit/simcluster"
)

// expectLevel checks the version byte in the bucket, and what an operator and a client are told.
func (w *world) expectLevel(want level.Level) {
	w.Helper()
	object, _, err := w.Bucket.Get(w.ctx, config.Key, bucket.Range{})
	w.check(err)
	_, rest, _ := bytes.Cut(object, []byte("\n"))
	status, err := w.Admin().Status(w.ctx)
	w.check(err)
	told := level.Level(status.OfferedLevel)
	if n := want.Number(); rest[0] != n || told.Number() != n || w.reader.Level().Number() != n {
		w.Fatalf("the configuration has version %d, an operator sees level %v and a client %v, want %v", rest[0], told, w.reader.Level(), want)
	}
}

func TestANewTreeHasTheCurrentLevel(t *testing.T) {
	simulate(t, 3, func(w *world) { w.expectLevel(level.Current) })
}

func TestFinalizingUnderLoad(t *testing.T) {
	simulateAt(t, level.Previous, 3, func(w *world) {
		w.within(time.Second, "growing", func() { w.check(w.Scale(w.ctx, 4)) })
		w.expectLevel(level.Previous)
		w.within(time.Second, "finalizing", func() { w.check(w.Finalize(w.ctx)) })
		w.expectLevel(level.Current)
		w.check(w.Finalize(w.ctx))
		w.audit()
	})
}

func TestAMomentOfAWrongCalendarFinalizesNothing(t *testing.T) {
	simulateAt(t, level.Previous, 3, func(w *world) {
		w.check(w.Admin().FinalizeAt(w.ctx, time.Now().Add(time.Minute), nil))
		for _, by := range []time.Duration{24 * time.Hour, -24 * time.Hour} {
			for _, name := range w.Names(simcluster.AllNodes) {
				w.Clock(string(name)).Jump(by)
			}
			time.Sleep(10 * time.Second)
			w.expectLevel(level.Previous)
		}
		time.Sleep(time.Minute)
		w.expectLevel(level.Current)
	})
}

func TestAStartWithAWrongCalendarFinalizesNothingEarly(t *testing.T) {
	simulateAt(t, level.Previous, 3, func(w *world) {
		w.check(w.Admin().FinalizeAt(w.ctx, time.Now().Add(time.Minute), nil))
		w.Kill(simcluster.AllNodes)
		for _, name := range w.Names(simcluster.AllNodes) {
			w.Clock(string(name)).Jump(24 * time.Hour)
		}
		w.Start(simcluster.AllNodes)
		time.Sleep(30 * time.Second)
		w.expectLevel(level.Previous)
		time.Sleep(time.Minute)
		w.expectLevel(level.Current)
	})
}

func TestFinalizingLater(t *testing.T) {
	simulateAt(t, level.Previous, 3, func(w *world) {
		w.check(w.Admin().FinalizeAt(w.ctx, time.Now().Add(5*time.Second), nil))
		w.check(w.Admin().FinalizeAt(w.ctx, time.Time{}, nil))
		time.Sleep(10 * time.Second)
		w.expectLevel(level.Previous)

		due := time.Now().Add(10 * time.Second)
		w.check(w.Admin().FinalizeAt(w.ctx, due, nil))
		w.Kill("n0") // the schedule outlasts a planner
		_, err := w.Await(w.ctx, func(s *admin.Status) bool { return s.Finalized })
		if w.check(err); time.Now().Before(due.Truncate(time.Second)) {
			w.Errorf("the upgrade was finalized %v early", time.Until(due))
		}
	})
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
	simulateAt(t, level.Previous, 3, func(w *world) {
		var conns []*tls.Conn
		for _, addr := range w.Addrs() {
			raw, err := w.Net.Host("old").Dial(w.ctx, addr)
			w.check(err)
			defer raw.Close()
			conn := tls.Client(raw, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{w.Credential(creds.Admin).Certificate()}})
			_, err = conn.Write(append([]byte("shoal"), byte(level.Previous), 0, 0, 0, 0))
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

// fetches asks for the configuration in the frames of the previous version, and reports whether it is given.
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

package fdreserve_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"sync"
	"testing"

	"github.com/shoal-fs/shoal/internal/base/creds"
	"github.com/shoal-fs/shoal/internal/base/fdreserve"
	"github.com/shoal-fs/shoal/internal/base/wire"
	"github.com/shoal-fs/shoal/internal/testkit/wiretest"
)

var ping = wire.Method[wire.Empty, wire.Empty]{ID: 1, Name: "ping", Role: creds.ReadOnly}

func TestClientsLeaveDescriptorsForTheJournalAndForNodes(t *testing.T) {
	cluster := wiretest.New(t, 1)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := wire.NewServer(wire.ServerOptions{Credential: cluster.Credential("n", creds.Node)})
	ping.Handle(server, func(context.Context, creds.Identity, *wire.Empty, []byte) (*wire.Empty, [][]byte, error) {
		return &wire.Empty{}, nil, nil
	})
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(listener) })
	defer serving.Wait()
	defer server.Close()
	connect := func(name string, role creds.Role) error {
		client := wire.NewClient(wire.ClientOptions{Network: wire.TCP{}, Credential: cluster.Credential("c", role), Name: name})
		t.Cleanup(client.Close)
		_, _, err := ping.Call(t.Context(), client, listener.Addr().String(), nil)
		return err
	}

	const most = 128
	limitDescriptors(t, most)

	workers := 0
	for err == nil {
		workers++
		err = connect(fmt.Sprint("worker", workers), creds.Client)
	}
	if census := server.Census(); !census.Crowded || census.Clients != workers-1 || workers < most/4 {
		t.Fatalf("worker %d got %v, and the census is %+v", workers, err, census)
	}
	if err := connect("", creds.Node); err != nil {
		t.Errorf("a node was turned away too: %v", err)
	}
	for range most / 2 { // far more than the reserve
		file, err := fdreserve.OpenFile(os.DevNull, os.O_RDONLY, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
	}
}

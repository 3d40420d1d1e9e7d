package csidriver_test

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"testing"

	"github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
)

// staticVolumes stands for the operator who writes a PersistentVolume. csi-sanity gets its volumes only from a controller.
type staticVolumes struct {
	csi.UnimplementedControllerServer
}

func (staticVolumes) ControllerGetCapabilities(context.Context, *csi.ControllerGetCapabilitiesRequest) (*csi.ControllerGetCapabilitiesResponse, error) {
	create := &csi.ControllerServiceCapability_RPC{Type: csi.ControllerServiceCapability_RPC_CREATE_DELETE_VOLUME}
	return &csi.ControllerGetCapabilitiesResponse{Capabilities: []*csi.ControllerServiceCapability{{Type: &csi.ControllerServiceCapability_Rpc{Rpc: create}}}}, nil
}

func (staticVolumes) CreateVolume(_ context.Context, request *csi.CreateVolumeRequest) (*csi.CreateVolumeResponse, error) {
	return &csi.CreateVolumeResponse{Volume: &csi.Volume{VolumeId: request.Name, VolumeContext: map[string]string{"folder": "/"}}}, nil
}

func (staticVolumes) DeleteVolume(context.Context, *csi.DeleteVolumeRequest) (*csi.DeleteVolumeResponse, error) {
	return &csi.DeleteVolumeResponse{}, nil
}

// withController passes the node's calls on to the driver, and claims a controller. Without that, csi-sanity skips the tests
// of a volume's whole life.
type withController struct {
	csi.UnimplementedIdentityServer
	csi.UnimplementedNodeServer
	driver csi.NodeClient
}

func (withController) GetPluginCapabilities(context.Context, *csi.GetPluginCapabilitiesRequest) (*csi.GetPluginCapabilitiesResponse, error) {
	controller := &csi.PluginCapability_Service{Type: csi.PluginCapability_Service_CONTROLLER_SERVICE}
	return &csi.GetPluginCapabilitiesResponse{Capabilities: []*csi.PluginCapability{{Type: &csi.PluginCapability_Service_{Service: controller}}}}, nil
}

func (w withController) NodeGetCapabilities(ctx context.Context, r *csi.NodeGetCapabilitiesRequest) (*csi.NodeGetCapabilitiesResponse, error) {
	return w.driver.NodeGetCapabilities(ctx, r)
}

func (w withController) NodeGetInfo(ctx context.Context, r *csi.NodeGetInfoRequest) (*csi.NodeGetInfoResponse, error) {
	return w.driver.NodeGetInfo(ctx, r)
}

func (w withController) NodePublishVolume(ctx context.Context, r *csi.NodePublishVolumeRequest) (*csi.NodePublishVolumeResponse, error) {
	return w.driver.NodePublishVolume(ctx, r)
}

func (w withController) NodeUnpublishVolume(ctx context.Context, r *csi.NodeUnpublishVolumeRequest) (*csi.NodeUnpublishVolumeResponse, error) {
	return w.driver.NodeUnpublishVolume(ctx, r)
}

func TestTheIdentityAndNodeTestsOfCSISanityPass(t *testing.T) {
	sanity, err := exec.LookPath("csi-sanity")
	if err != nil {
		t.Skip("it needs csi-sanity, which .ci/run installs")
	}
	f := startFarm(t)
	h := f.startHost()
	h.startDriver("")
	server := grpc.NewServer()
	csi.RegisterControllerServer(server, staticVolumes{})
	csi.RegisterIdentityServer(server, withController{})
	csi.RegisterNodeServer(server, withController{driver: h.NodeClient})
	listener := must(net.Listen("unix", h.path("test.sock")))
	go func() { _ = server.Serve(listener) }() // It runs until it is stopped.
	defer server.Stop()
	if err := os.WriteFile(h.path("secrets.yaml"), fmt.Appendf(nil, "NodePublishVolumeSecret:\n  credential: %q\n", f.client), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, pass := range []struct {
		node, controller, focus string
		least                   int
	}{
		{"csi.sock", "csi.sock", "Identity Service", 3},
		{"csi.sock", "test.sock", "Node Service", 8},
		{"test.sock", "test.sock", "Node Service should (work|be idempotent)", 2},
	} {
		out, err := h.command(sanity, "-ginkgo.no-color", "-ginkgo.focus", pass.focus, "-csi.endpoint", "unix://"+h.path(pass.node),
			"-csi.controllerendpoint", "unix://"+h.path(pass.controller), "-csi.secrets", h.path("secrets.yaml"),
			"-csi.mountdir", h.path("pods", "sanity"), "-csi.stagingdir", h.path("staging")).CombinedOutput()
		summary := regexp.MustCompile(`(\d+) Passed .*`).FindSubmatch(out)
		if err != nil || summary == nil || must(strconv.Atoi(string(summary[1]))) < pass.least {
			t.Fatalf("want at least %d tests of %q to pass, and got %v:\n%s", pass.least, pass.focus, err, out)
		}
		t.Logf("%s: %s", pass.focus, summary[0])
	}
}

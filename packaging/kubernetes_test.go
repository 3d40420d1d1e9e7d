package packaging_test

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// startAPIServer runs etcd and kube-apiserver on loopback, and returns a kubectl that takes any warning for an error.
func startAPIServer(t *testing.T) (kubectl func(input string, args ...string) (string, error)) {
	for _, program := range []string{"etcd", "kube-apiserver", "kubectl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skip("it needs etcd, kubernetes-server and kubernetes-client, which conda-forge has")
		}
	}
	dir, token := t.TempDir(), rand.Text()
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	for name, text := range map[string][]byte{
		"key":    pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: x509.MarshalPKCS1PrivateKey(key)}),
		"tokens": []byte(token + ",admin,admin,system:masters"), "config": nil,
	} {
		if err := os.WriteFile(filepath.Join(dir, name), text, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String()) // The address has a port.
	listener.Close()
	for _, args := range []string{
		"etcd --listen-client-urls unix://client:0 --advertise-client-urls unix://client:0 --listen-peer-urls unix://peer:0",
		"kube-apiserver --etcd-servers unix://client:0 --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --endpoint-reconciler-type none " +
			"--cert-dir . --token-auth-file tokens --service-account-key-file key --service-account-signing-key-file key " +
			"--service-account-issuer test --service-cluster-ip-range 10.0.0.0/24 --allow-privileged --secure-port " + port,
	} {
		server := exec.CommandContext(t.Context(), strings.Fields(args)[0], strings.Fields(args)[1:]...)
		server.Dir, server.SysProcAttr = dir, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
		if err := server.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = server.Wait() }) // The end of the test has killed it.
	}
	kubectl = func(input string, args ...string) (string, error) {
		command := exec.Command("kubectl", append(args, "--kubeconfig", "config", "--cache-dir", "cache", "--server", "https://127.0.0.1:"+port,
			"--certificate-authority", "apiserver.crt", "--token", token, "--warnings-as-errors")...)
		command.Dir, command.Stdin = dir, strings.NewReader(input)
		out, err := command.CombinedOutput()
		return string(out), err
	}
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if out, err := kubectl("", "get", "--raw", "/readyz"); err == nil {
			return kubectl
		} else if time.Now().After(deadline) {
			t.Fatalf("the API server is not ready: %s", out)
		}
	}
}

func TestARealAPIServerAcceptsTheManifests(t *testing.T) {
	kubectl := startAPIServer(t)
	for file, misspelt := range map[string]string{"driver.yaml": "fsGroupPolicy", "example.yaml": "nodePublishSecretRef"} {
		manifest, err := os.ReadFile(filepath.Join("kubernetes", file))
		if err != nil {
			t.Fatal(err)
		}
		if out, err := kubectl(string(manifest), "apply", "--validate=strict", "-f", "-"); err != nil || strings.Count(out, "created") != 3 {
			t.Errorf("%s gave %v: %s", file, err, out)
		}
		spoilt := strings.ReplaceAll(string(manifest), misspelt, misspelt+"s")
		if out, err := kubectl(spoilt, "apply", "--validate=strict", "-f", "-"); err == nil || !strings.Contains(out, "unknown field") {
			t.Errorf("%s with a misspelt field gave %v: %s", file, err, out)
		}
	}
}

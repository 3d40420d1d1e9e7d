package cli

import (
	"net"
	"os/exec"
	"syscall"
	"testing"

	"github.com/rogpeppe/go-internal/testscript"
)

// scriptMinIO starts that store on loopback, and points $AWS_ENDPOINT_URL and the keys at it. It has the KMS key "studio".
// The script is skipped if minio is not on the PATH.
func scriptMinIO(ts *testscript.TestScript, _ bool, _ []string) {
	const user, secret = "studiokey", "studiosecret"
	program, err := exec.LookPath("minio")
	if err != nil {
		ts.Value(testKey{}).(testing.TB).Skip(err)
	}
	free, err := net.Listen("tcp", "127.0.90.1:0") // No other test uses this address, so none takes the port meanwhile.
	ts.Check(err)
	addr := free.Addr().String()
	ts.Check(free.Close())

	server := exec.Command(program, "server", "--quiet", "--address", addr, ts.MkAbs("minio"))
	server.Env = []string{
		"HOME=" + ts.MkAbs("."), "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + secret, "GOMAXPROCS=2",
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CALLHOME_ENABLE=off",
		"MINIO_KMS_SECRET_KEY=studio:AAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAAA=",
	}
	server.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	ts.Check(server.Start())
	ts.Defer(func() {
		_ = server.Process.Kill() // It may have failed, which the script has then shown.
		_ = server.Wait()
	})
	ts.Setenv("AWS_ENDPOINT_URL", "http://"+addr)
	ts.Setenv("AWS_ACCESS_KEY_ID", user)
	ts.Setenv("AWS_SECRET_ACCESS_KEY", secret)
}

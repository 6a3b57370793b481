package test

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/csv"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/rollcall/rollcall/client"
	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/limits"
)

// operator sets up and runs one server with only the commands of docs/operator-guide.md.
type operator struct {
	shell
	authority shell
	url       string
	tlsConfig *tls.Config
	process   *cluster.Process
}

func reservePort(t *testing.T) string {
	t.Helper()
	reservation, err := cluster.ReservePort("127.0.0.1")
	requireSuccess(t, err)
	t.Cleanup(func() { reservation.Close() })
	return strconv.Itoa(reservation.Port)
}

// newOperator runs init, and has authority add the server to its directory.
func newOperator(t *testing.T, name string, authority shell, authorityKey string) *operator {
	t.Helper()
	devicePort := reservePort(t)
	o := &operator{shell: shell{t: t, directory: t.TempDir(), executable: authority.executable}, authority: authority, url: "https://127.0.0.1:" + devicePort}
	o.forwardToAuthority(o.runCommand("init", name, "--authority", authorityKey,
		"--host", "127.0.0.1", "--listen-host", "127.0.0.1", "--device-port", devicePort, "--federation-port", reservePort(t)))

	o.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	o.tlsConfig.RootCAs.AppendCertsFromPEM([]byte(readFile(t, o.resolvePath("certificate.pem"))))
	o.process = &cluster.Process{
		Name:       name,
		Command:    []string{cmp.Or(o.executable, executable), "serve", "--config", o.resolvePath("rollcall.toml")},
		LogPath:    o.resolvePath("server.log"),
		ReadyURL:   o.url + "/readyz",
		HTTPClient: &http.Client{Transport: &http.Transport{TLSClientConfig: o.tlsConfig}},
	}
	superviseProcess(t, o.process)
	return o
}

func (s shell) resolvePath(name string) string { return filepath.Join(s.directory, name) }

// forwardToAuthority has the authority run the directory command that output asks for.
func (o *operator) forwardToAuthority(output string) {
	o.t.Helper()
	_, rest, _ := strings.Cut(output, "rollcall directory ")
	arguments, _, _ := strings.Cut(rest, "\n")
	o.authority.runCommand(strings.Fields("directory " + arguments)...)
}

func (o *operator) startNewServer() {
	o.t.Helper()
	requireSuccess(o.t, os.WriteFile(o.resolvePath("directory.toml"), []byte(readFile(o.t, o.authority.resolvePath("directory.toml"))), 0o644))
	o.runCommand("config", "check")
	requireSuccess(o.t, o.process.Start())
}

func (o *operator) waitUntilReady() {
	o.t.Helper()
	requireSuccess(o.t, o.process.WaitUntilReady(newStepContext(o.t)))
}

func (o *operator) publishDirectory() {
	o.t.Helper()
	o.runCommand("directory", "publish", "--file", o.authority.resolvePath("directory.toml"))
}

func (o *operator) addMember(call *monitoredCall, user string) {
	o.t.Helper()
	token := client.NewStaticToken(o.runCommand("token", user))
	device, err := client.New(client.Options{ServerURL: o.url, Token: token, DeviceID: "laptop", TLSConfig: o.tlsConfig})
	requireSuccess(o.t, err)
	call.addMember(device, user)
}

func TestOperatorsFederateRotateAndRestoreDuringCall(t *testing.T) {
	t.Parallel()
	authority := shell{t: t, directory: t.TempDir()}
	authorityKey := authority.runCommand("directory", "create")

	t.Log("Two servers federate, and a call starts.")
	north, south := newOperator(t, "north.test", authority, authorityKey), newOperator(t, "south.test", authority, authorityKey)
	north.startNewServer()
	south.startNewServer()
	north.waitUntilReady()
	south.waitUntilReady()
	north.runCommand("doctor")
	roomID := north.runCommand("room", "create", "Council", "--public", "--as", "alice")
	privateRoomID := south.runCommand("room", "create", "Before the backup", "--as", "bob")
	call := startMonitoredCall(t, roomID)
	north.addMember(call, "alice")
	south.addMember(call, "bob")
	south.runCommand("backup", "backup.tar")

	t.Log("A third server is added.")
	outdatedDirectory := readFile(t, authority.resolvePath("directory.toml"))
	east := newOperator(t, "east.test", authority, authorityKey)
	north.publishDirectory()
	south.waitForOutput("directory version 4", "status")
	east.startNewServer()
	east.waitUntilReady()
	east.addMember(call, "carol")
	requireSuccess(t, os.WriteFile(north.resolvePath("outdated.toml"), []byte(outdatedDirectory), 0o644))
	north.expectFailure("outdated", "directory", "publish", "--file", "outdated.toml")

	t.Log("A signing key is rotated.")
	south.forwardToAuthority(south.runCommand("key", "rotate"))
	east.publishDirectory()
	for _, o := range []*operator{north, south, east} {
		o.waitForOutput("directory version 5", "status")
	}
	south.addMember(call, "dave")
	south.runCommand("room", "name", privateRoomID, "After the backup", "--as", "bob")

	t.Log("A backup from before the rotation and the last join is restored.")
	requireSuccess(t, south.process.Stop())
	requireSuccess(t, os.RemoveAll(south.resolvePath("data")))
	south.runCommand("restore", "backup.tar")
	requireSuccess(t, south.process.Start())
	south.waitUntilReady()
	south.waitForOutput("After the backup", "room", "show", privateRoomID, "--as", "bob")
	south.addMember(call, "erin")
	call.monitorFor(limits.LeaseDelay + limits.ResumeGrace)

	t.Log("The servers agree, and events under the retired key still verify.")
	east.runCommand("doctor")
	east.waitForOutput("All servers agree", "roster", roomID, "--compare", "--as", "carol")
	if own := east.runCommand("history", roomID, "--as", "carol"); strings.Count(own, "\n") != 1 || !strings.Contains(own, "@carol:") {
		t.Errorf("a member exported more than their own stay:\n%s", own)
	}
	north.runCommand("room", "power", roomID, "@carol:east.test", "50", "--as", "alice")
	east.waitForOutput("@carol:east.test 50", "room", "show", roomID, "--as", "carol")
	records, err := csv.NewReader(strings.NewReader(east.runCommand("history", roomID, "--as", "carol"))).ReadAll()
	requireSuccess(t, err)
	var attendees []string
	for _, record := range records[1:] {
		attendees = append(attendees, record[0]+record[4])
	}
	const expected = "'@alice:north.test '@bob:south.test '@carol:east.test '@dave:south.test '@erin:south.test"
	if listed := strings.Join(attendees, " "); listed != expected {
		t.Errorf("user_id and left_at of the attendance are %q, expected %q", listed, expected)
	}
}

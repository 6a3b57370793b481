package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"slices"
	"sync"

	"github.com/rollcall/rollcall/internal/bench/cluster"
	"github.com/rollcall/rollcall/internal/demo"
	"github.com/rollcall/rollcall/internal/node/devicenode"
	"github.com/rollcall/rollcall/internal/platform/terminal"
	"github.com/rollcall/rollcall/proto/rollcall/v1/rollcallv1connect"
)

type demoCommand struct{}

func (demoCommand) Run(ctx context.Context, console *Console) error {
	err := demo.Run(ctx, console.Stdout)
	if ctx.Err() != nil {
		return errors.New("interrupted; the servers are stopped and their files are removed")
	}
	return err
}

const maxClusterServerCount = 200

type clusterCommand struct {
	Servers     int    `default:"3" help:"How many servers to start."`
	Nodes       int    `default:"1" help:"How many voting nodes each server has: 1, 3 or 5."`
	DeviceNodes int    `help:"How many further nodes each server has that only serve devices."`
	Port        uint16 `help:"The first server's device port. The other servers and then the forwarder get the following ones (default: free ports)."`
	PlainHTTP   bool   `name:"plain-http" help:"Use plain HTTP on loopback, so that a browser needs no certificate."`
	JSON        bool   `help:"Print one line of JSON instead of instructions."`
}

// Validate implements kong's hook.
func (c *clusterCommand) Validate() error {
	if c.Servers < 1 || c.Servers > maxClusterServerCount {
		return fmt.Errorf("--servers must be 1 to %d, not %d", maxClusterServerCount, c.Servers)
	}
	if !slices.Contains([]int{1, 3, 5}, c.Nodes) {
		return fmt.Errorf("--nodes must be 1, 3 or 5, not %d", c.Nodes)
	}
	if c.DeviceNodes < 0 || c.DeviceNodes > devicenode.MaxCount {
		return fmt.Errorf("--device-nodes must be 0 to %d, not %d", devicenode.MaxCount, c.DeviceNodes)
	}
	if int(c.Port)+c.Servers > math.MaxUint16 {
		return fmt.Errorf("--port must be at most %d with %d servers, not %d", math.MaxUint16-c.Servers, c.Servers, c.Port)
	}
	return nil
}

// clusterDescription is the output of --json.
type clusterDescription struct {
	Executable    string              `json:"executable"`
	RootDirectory string              `json:"root_directory"`
	CAFile        string              `json:"ca_file"`
	MediaURL      string              `json:"media_url"`
	RoomID        string              `json:"room_id"`
	Servers       []serverDescription `json:"servers"`
}

type serverDescription struct {
	Name              string `json:"name"`
	URL               string `json:"url"`
	PID               int    `json:"pid"`
	ConfigFile        string `json:"config_file"`
	LogFile           string `json:"log_file"`
	UserID            string `json:"user_id"`
	Token             string `json:"token"`
	AdminToken        string `json:"admin_token"`
	CallPageURL       string `json:"call_page_url"`
	FederationViewURL string `json:"federation_view_url"`
	// OtherNodes is absent for a server of one node. The fields above describe the first.
	OtherNodes []nodeDescription `json:"other_nodes,omitempty"`
}

type nodeDescription struct {
	URL               string `json:"url"`
	PID               int    `json:"pid"`
	ConfigFile        string `json:"config_file"`
	LogFile           string `json:"log_file"`
	ServesOnlyDevices bool   `json:"serves_only_devices,omitempty"`
}

func (c *clusterCommand) Run(ctx context.Context, console *Console) (err error) {
	servers, mediaPort := make([]cluster.ServerOptions, c.Servers), 0
	for index := range servers {
		servers[index].OtherNodes = make([]cluster.NodeOptions, c.Nodes-1)
		for range c.DeviceNodes {
			servers[index].OtherNodes = append(servers[index].OtherNodes, cluster.NodeOptions{ServesOnlyDevices: true})
		}
	}
	if c.Port != 0 {
		for index := range servers {
			servers[index].DevicePort = int(c.Port) + index
		}
		mediaPort = int(c.Port) + c.Servers
	}
	deployment, err := demo.Deploy(ctx, servers, mediaPort, c.PlainHTTP)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, deployment.Close()) }()
	description, err := describeCluster(deployment)
	if err != nil {
		return err
	}
	if !c.JSON {
		c.printInstructions(console, description)
	} else if err := json.NewEncoder(console.Stdout).Encode(description); err != nil {
		return err
	}

	// A server that exits is reported and the others keep running, so that a user can kill one to see the effect.
	var watchers sync.WaitGroup
	for _, server := range deployment.Federation.ListLocalNodes() {
		watchers.Go(func() {
			state, _ := server.Wait(ctx)
			if ctx.Err() == nil {
				console.printNotice("%s has exited (%s). To start it again: %s", server.Process.Name, state, terminal.FormatCommand(server.Command...))
			}
		})
	}
	<-ctx.Done()
	watchers.Wait()
	return nil
}

func describeCluster(deployment *demo.Deployment) (clusterDescription, error) {
	executable, err := os.Executable()
	if err != nil {
		return clusterDescription{}, err
	}
	description := clusterDescription{
		Executable:    executable,
		RootDirectory: deployment.RootDirectory,
		CAFile:        deployment.Federation.CAFile,
		MediaURL:      deployment.MediaURL,
		RoomID:        deployment.RoomID,
	}
	users := []string{demo.Moderator, "bob", "carol", "dave", "erin", "frank"}
	for index, server := range deployment.Federation.Servers {
		user := users[index%len(users)]
		token, err := server.IssueToken(user)
		if err != nil {
			return description, err
		}
		var otherNodes []nodeDescription
		for _, node := range server.Nodes[1:] {
			otherNodes = append(otherNodes, nodeDescription{URL: node.URL, PID: node.GetPID(), ConfigFile: node.ConfigFile, LogFile: node.LogPath, ServesOnlyDevices: node.Config.Nodes.ServesOnlyDevices})
		}
		description.Servers = append(description.Servers, serverDescription{
			Name:       server.Name,
			OtherNodes: otherNodes,
			URL:        server.URL,
			PID:        server.GetPID(),
			ConfigFile: server.ConfigFile,
			LogFile:    server.LogPath,
			UserID:     server.FormatUserID(user),
			Token:      token,
			AdminToken: server.Secrets.AdminToken,
			CallPageURL: fmt.Sprintf("%s/#room=%s&token=%s&media=%s",
				server.URL, url.QueryEscape(deployment.RoomID), url.QueryEscape(token), url.QueryEscape(deployment.MediaURL)),
			FederationViewURL: server.URL + "/federation.html#token=" + url.QueryEscape(server.Secrets.AdminToken),
		})
	}
	return description, nil
}

func (c *clusterCommand) printInstructions(console *Console, description clusterDescription) {
	printCommand := func(label string, parts ...[]string) {
		console.printLine("  %s:", label)
		console.printLine("    %s", terminal.FormatCommand(slices.Concat(parts...)...))
	}
	var joinTrust, curlTrust []string
	if !c.PlainHTTP {
		joinTrust, curlTrust = []string{"--ca-file", description.CAFile}, []string{"--cacert", description.CAFile}
	}
	for _, server := range description.Servers {
		console.printLine("%s  %s  PID %d  log %s", server.Name, server.URL, server.PID, server.LogFile)
		for _, node := range server.OtherNodes {
			label := "Another node"
			if node.ServesOnlyDevices {
				label = "A node that only serves devices"
			}
			console.printLine("  %s:  %s  PID %d  log %s", label, node.URL, node.PID, node.LogFile)
		}
		printCommand("Join the call as "+server.UserID+", in another terminal",
			[]string{description.Executable, "join", description.RoomID, "--config", server.ConfigFile, "--as", server.UserID, "--media", description.MediaURL}, joinTrust)
		printCommand("Then read the roster",
			[]string{"curl", server.URL + rollcallv1connect.RoomServiceGetRosterProcedure}, curlTrust,
			[]string{"-H", "Authorization: Bearer " + server.Token, "-H", "Content-Type: application/json", "-d", fmt.Sprintf(`{"roomId":%q}`, description.RoomID)})
		console.printLine("  Call page:")
		console.printLine("    %s", server.CallPageURL)
		console.printLine("  Federation view:")
		console.printLine("    %s", server.FederationViewURL)
		console.printLine("")
	}
	console.printLine("%s moderates the room.", description.Servers[0].UserID)
	if !c.PlainHTTP {
		console.printLine("For the pages, make your browser trust %s, or start again with --plain-http.", description.CAFile)
	}
	console.printLine("Ctrl-C stops the servers and removes %s.", description.RootDirectory)
}

package gateway

import (
	"crypto/ecdh"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"

	"golang.org/x/net/ipv4"

	"evac/internal/base/ids"
	"evac/internal/vm/driver"
)

const (
	// wireGuardVariable names the binary of golang.zx2c4.com/wireguard.
	wireGuardVariable = "EVAC_WIREGUARD_GO"
	// echoPeerVariable makes the test binary echo for the VMs of the peer with that index.
	echoPeerVariable = "EVAC_GATEWAY_TEST_ECHO_PEER"
	// wireGuardPeerCount is lower than benchmarkHostCount, which favors the batching of wireguard-go.
	wireGuardPeerCount = 8
)

func listPeerAddresses(peerIndex int) (addresses []string) {
	for vm := ids.VMID(1 + peerIndex); vm <= benchmarkVMCount; vm += wireGuardPeerCount {
		addresses = append(addresses, getVMAddress(vm).String())
	}
	return addresses
}

func runEchoPeer(peerIndex string) {
	index, _ := strconv.Atoi(peerIndex)
	for _, address := range listPeerAddresses(index) {
		socket, err := net.ListenPacket("udp4", address+":7")
		if err != nil {
			panic(err)
		}
		go func() {
			for connection, messages := ipv4.NewPacketConn(socket), newMessages(driver.MTU); ; {
				count, _ := connection.ReadBatch(messages, 0)
				for _, message := range messages[:count] {
					message.Buffers[0] = message.Buffers[0][:message.N]
				}
				_, _ = connection.WriteBatch(messages[:count], 0)
				for _, message := range messages[:count] {
					message.Buffers[0] = message.Buffers[0][:driver.MTU]
				}
			}
		}()
	}
	select {}
}

func getWireGuardKeys(index int) (private, public string) {
	key, _ := ecdh.X25519().NewPrivateKey(append(make([]byte, 30), byte(1+index), 0))
	return base64.StdEncoding.EncodeToString(key.Bytes()), base64.StdEncoding.EncodeToString(key.PublicKey().Bytes())
}

// BenchmarkWireGuard puts the load of BenchmarkGateway on wireguard-go. Its peers are wireguard-go processes
// in namespaces, on the other cores. It needs the commands ip and wg.
func BenchmarkWireGuard(b *testing.B) {
	if os.Getenv(wireGuardVariable) == "" {
		b.Skip("needs " + wireGuardVariable)
	}
	for _, coreCount := range benchmarkCoreCounts {
		b.Run(fmt.Sprint("cores=", coreCount), func(b *testing.B) {
			c := startCluster(b)
			c.pinLoad(coreCount)
			privateKey, publicKey := getWireGuardKeys(wireGuardPeerCount)
			script := fmt.Sprintf(`set -e; mount -t tmpfs tmpfs /run
				startDevice() { # name, private key, prefix of the command
					$3 $%s -f $1 >/dev/null 2>&1 &
					until [ -S /run/wireguard/$1.sock ]; do sleep 0.1; done
					echo $2 | wg set $1 private-key /dev/stdin listen-port 51820
				}
				startDevice wg %s 'taskset -c 0-%d'
				ip link set wg up mtu 1340; ip route add 10.200.0.0/16 dev wg`, wireGuardVariable, privateKey, coreCount-1)
			for index := range wireGuardPeerCount {
				peerPrivateKey, peerPublicKey := getWireGuardKeys(index)
				script += fmt.Sprintf(`
					i=%d; ip netns add p$i; ip link add c%dp$i up type veth peer name eth0 netns p$i; ip address add 192.0.2.$((4*i+1))/30 dev c%[2]dp$i
					startDevice wg$i %s "ip netns exec p$i"; wg set wg$i peer %s allowed-ips 0.0.0.0/0
					wg set wg peer %s endpoint 192.0.2.$((4*i+2)):51820 allowed-ips $(echo %s | tr -d [] | tr ' ' ,)
					for command in "address add 192.0.2.$((4*i+2))/30 dev eth0" "link set eth0 up" "link set lo up" "link set wg$i up mtu 1340" \
						"route add default dev wg$i" "route add local 10.200.0.0/16 dev lo"; do ip -n p$i $command; done
					%s=$i ip netns exec p$i %s &`,
					index, coreCount, peerPrivateKey, publicKey, peerPublicKey, listPeerAddresses(index), echoPeerVariable, getExecutablePath())
			}
			// The end of the shell ends its PID namespace, and so all peers and their links.
			shell := exec.Command("sh", "-c", script+"\nsleep 1; echo; wait")
			shell.Stderr, shell.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID, Unshareflags: syscall.CLONE_NEWNS}
			output, err := shell.StdoutPipe()
			c.requireSuccess(err)
			c.requireSuccess(shell.Start())
			c.Cleanup(func() { _, _ = shell.Process.Kill(), shell.Wait() })
			_, err = output.Read(make([]byte, 1))
			c.requireSuccess(err)
			c.reportEchoRates(b, coreCount)
		})
	}
}

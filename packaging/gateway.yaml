# Every flag of "evac gateway --help" is a key here, with _ for -.
data_dir: /var/lib/evac-gateway

# Required:
#listen: 192.0.2.2:7400
#join: [192.0.2.10:7400, 192.0.2.11:7400]
#token_file: /etc/evac/join-token

# The agents and address pools of this zone prefer this gateway.
#zone: a

# The command that routes an address pool to this gateway:
#pool_hook: /usr/lib/evac/linux-claim-pool ssh -o BatchMode=yes evac@192.0.2.1 sudo

# Link-local prefixes or nodes that guests may reach:
#guest_allow: [169.254.169.253/32]

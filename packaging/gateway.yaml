# Every flag of "evac gateway --help" is a key here, with _ for -.
data_dir: /var/lib/evac-gateway

# Required:
#listen: 192.0.2.2:7400
#join: [192.0.2.10:7400, 192.0.2.11:7400]
#token_file: /etc/evac/join-token

# The agents of this zone prefer this gateway.
#zone: a

# Link-local prefixes or nodes that guests may reach:
#guest_allow: [169.254.169.253/32]

locals {
  controller_addresses = { for zone, subnet in aws_subnet.stable : zone => cidrhost(subnet.cidr_block, 10) }
  gateway_addresses    = { for zone, subnet in aws_subnet.stable : zone => cidrhost(subnet.cidr_block, 20) }
  seeds                = [for address in local.controller_addresses : "${address}:7400"]

  # Each entry is one machine. Its services wait for the join token, so the user data starts none.
  stable_nodes = merge(
    { for zone in var.zones : "controller-${zone}" => {
      role = "controller", zone = zone, type = var.controller_type, address = local.controller_addresses[zone], service = "agent"
      settings = yamlencode({
        name      = "controller-${zone}", listen = "${local.controller_addresses[zone]}:7400", zone = zone, join = local.seeds, token_file = "/etc/evac/join-token"
        lifecycle = "on-demand", memory = "4KiB", disk = "4KiB", link = "1Gbit", pool_provider = ["aws=exec:/usr/bin/evac-provider-aws"]
      })
      environment = "EVAC_AWS_INSTANCE_ROLE=true\n"
    } },
    { for zone in var.zones : "gateway-${zone}" => {
      role = "gateway", zone = zone, type = var.gateway_type, address = local.gateway_addresses[zone], service = "gateway"
      settings = yamlencode({
        name     = "gateway-${zone}", listen = "${local.gateway_addresses[zone]}:7400", zone = zone, join = local.seeds, token_file = "/etc/evac/join-token"
        data_dir = "/var/lib/evac-gateway", pool_hook = "/usr/lib/evac/aws-claim-pool --edge-route-table ${aws_route_table.edge.id} ${aws_route_table.stable.id}"
      })
      environment = "AWS_DEFAULT_REGION=${data.aws_region.current.region}\n"
    } },
  )
}

resource "aws_instance" "stable" {
  for_each                    = local.stable_nodes
  ami                         = var.image_id
  instance_type               = each.value.type
  subnet_id                   = aws_subnet.stable[each.value.zone].id
  private_ip                  = each.value.address
  associate_public_ip_address = true
  source_dest_check           = each.value.role != "gateway"
  key_name                    = var.key_name
  iam_instance_profile        = aws_iam_instance_profile.node[each.value.role].name
  vpc_security_group_ids      = concat([aws_security_group.nodes.id], each.value.role == "gateway" ? [aws_security_group.clients.id] : [])
  tags                        = { Name = "${var.name}-${each.key}" }
  user_data = "#cloud-config\n${yamlencode({ write_files = [
    { path = "/etc/evac/${each.value.service}.yaml", content = each.value.settings },
    { path = "/etc/evac/${each.value.service}.env", content = each.value.environment },
  ] })}"

  metadata_options {
    http_tokens = "required"
  }
  root_block_device {
    encrypted   = true
    volume_size = 20
  }
  # These machines hold the cluster's keys and its catalog. A new image must not replace them all at once.
  lifecycle {
    ignore_changes = [ami, user_data]
  }
}

# It has no instance profile and no user data. The provider supplies the type, the subnet and the user data of each launch.
resource "aws_launch_template" "hosts" {
  name_prefix            = "${var.name}-hosts-"
  image_id               = var.image_id
  vpc_security_group_ids = [aws_security_group.nodes.id]

  dynamic "cpu_options" {
    for_each = var.nested_virtualization ? ["enabled"] : []
    content {
      nested_virtualization = cpu_options.value
    }
  }
  metadata_options {
    http_tokens                 = "required"
    http_put_response_hop_limit = 1
  }
}

output "pool_options" {
  description = "The options of a host pool, except for link."
  value = {
    region          = data.aws_region.current.region
    launch_template = aws_launch_template.hosts.id
    version         = aws_launch_template.hosts.latest_version
    subnets         = { for zone, subnet in aws_subnet.hosts : zone => subnet.id }
  }
}

output "object_store_url" {
  value = "s3://${aws_s3_bucket.store.bucket}/cluster?region=${data.aws_region.current.region}"
}

output "object_store_user" {
  value = aws_iam_user.store.name
}

output "public_addresses" {
  value = { for name, instance in aws_instance.stable : name => instance.public_ip }
}

output "client_security_group" {
  value = aws_security_group.clients.id
}

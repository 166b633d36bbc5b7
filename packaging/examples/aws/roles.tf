locals {
  role_statements = {
    controller = [
      { Effect = "Allow", Action = ["ec2:DescribeInstances", "ec2:DescribeInstanceTypes", "ec2:DescribeLaunchTemplateVersions", "ec2:CreateFleet"], Resource = "*" },
      # Without iam:PassRole, a controller can give no instance a role.
      { Effect = "Allow", Action = ["ec2:RunInstances"], Resource = "*", Condition = { ArnEquals = { "ec2:LaunchTemplate" = aws_launch_template.hosts.arn } } },
      { Effect = "Allow", Action = ["ec2:CreateTags"], Resource = "*", Condition = { StringEquals = { "ec2:CreateAction" = ["CreateFleet", "RunInstances"] } } },
      {
        Effect    = "Allow", Action = ["ec2:TerminateInstances"], Resource = "${local.ec2_arn}:instance/*"
        Condition = { StringEquals = { "aws:ResourceTag/aws:ec2launchtemplate:id" = aws_launch_template.hosts.id } }
      },
    ]
    gateway = [
      { Effect = "Allow", Action = ["ec2:DescribeRouteTables", "ec2:DescribeNetworkInterfaces"], Resource = "*" },
      { Effect = "Allow", Action = ["ec2:CreateRoute", "ec2:ReplaceRoute"], Resource = [aws_route_table.stable.arn, aws_route_table.edge.arn] },
    ]
  }
  roles = toset(["controller", "gateway"])
}

resource "aws_iam_role" "node" {
  for_each    = local.roles
  name_prefix = "${var.name}-${each.key}-"
  assume_role_policy = jsonencode({
    Version = "2012-10-17", Statement = [{ Effect = "Allow", Principal = { Service = "ec2.amazonaws.com" }, Action = "sts:AssumeRole" }]
  })
}

resource "aws_iam_role_policy" "node" {
  for_each = local.roles
  role     = aws_iam_role.node[each.key].id
  policy   = jsonencode({ Version = "2012-10-17", Statement = local.role_statements[each.key] })
}

resource "aws_iam_instance_profile" "node" {
  for_each    = local.roles
  name_prefix = "${var.name}-${each.key}-"
  role        = aws_iam_role.node[each.key].name
}

# Hosts have no role, so the cluster gives them the keys of this user. Create those yourself, which keeps them out of the state.
resource "aws_iam_user" "store" {
  name = "${var.name}-object-store"
}

resource "aws_iam_user_policy" "store" {
  user = aws_iam_user.store.name
  policy = jsonencode({
    Version = "2012-10-17"
    Statement = [{
      Effect   = "Allow", Action = ["s3:ListBucket", "s3:GetObject", "s3:PutObject", "s3:DeleteObject"]
      Resource = [aws_s3_bucket.store.arn, "${aws_s3_bucket.store.arn}/*"]
    }]
  })
}
